"""Writes a class data sharing archive of this build, which shortens each start of its JVMs."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import ZODB
from deployment import LAUNCHER, Deployment
from ZODB.blob import Blob

from tidemark_zodb import TidemarkStorage


def record_loaded_classes(directory: Path) -> list[str]:
    """Return the lines of a class list for the server, the agent and the cluster's commands."""
    os.environ["JAVA_TOOL_OPTIONS"] += f" -XX:DumpLoadedClassList={directory}/%p.list"
    with Deployment(directory) as deployment:
        database = ZODB.DB(TidemarkStorage(deployment.socket_path))
        with database.transaction() as connection:
            connection.root()["blob"] = Blob(b"content")
        database.pack()
        database.close()
    # IDs and constant pool entries are valid only within the list of one process.
    lines = {
        line.partition(" id: ")[0]
        for path in directory.glob("*.list")
        for line in path.read_text().splitlines()
        if not line.startswith(("#", "@cp"))
    }
    return sorted(lines, key=lambda line: (line.startswith("@"), line))


def create_archive(archive_path: str) -> None:
    with tempfile.TemporaryDirectory() as directory:
        list_path = Path(directory, "classes")
        list_path.write_text("\n".join(record_loaded_classes(Path(directory))) + "\n")
        os.environ["TIDEMARK_JAVA_OPTIONS"] = (
            f"-Xshare:dump -Xlog:cds=error:stderr -XX:SharedClassListFile={list_path}"
            f" -XX:SharedArchiveFile={archive_path}"
        )
        subprocess.run([LAUNCHER], check=True)


if __name__ == "__main__":
    create_archive(sys.argv[1])
