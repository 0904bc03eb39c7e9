"""Times each feature on a standalone server, and checks its result. See README.md."""

import argparse
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import deployment
import zodb_steps
from native_steps import time_native_steps

_STORAGE_OPENERS = {
    "ZODB": zodb_steps.open_tidemark,
    "ZEO": zodb_steps.open_zeo,
    "FileStorage": zodb_steps.open_file_storage,
}


def install_launcher(directory: Path) -> None:
    """Lay the build out like a release, whose launcher does not compute the sources' checksum."""
    bin_directory = Path(deployment.LAUNCHER).parent
    library_directory = subprocess.check_output([bin_directory / "build"], text=True).strip()
    shutil.copytree(bin_directory, directory / "bin")
    shutil.copytree(library_directory, directory / "lib")
    deployment.LAUNCHER = str(directory / "bin" / "tidemark")


def time_group(group: str, size: int, directory: Path) -> None:
    if group == "native":
        time_native_steps(size, directory)
        return
    zodb_steps.create_source(size // 2, directory / "Source.fs")
    with _STORAGE_OPENERS[group](size // 2, directory) as system:
        zodb_steps.time_zodb_steps(group, system, directory / "Source.fs", directory)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    groups = ["native", *_STORAGE_OPENERS]
    parser.add_argument("--groups", nargs="+", choices=groups, default=groups)
    parser.add_argument("--sizes", nargs="+", type=int, default=[10_000, 100_000])
    options = parser.parse_args()
    os.environ.setdefault("TIDEMARK_JAVA_OPTIONS", "-Xmx1g")
    print(f"{'Interface':12}{'Step':34}{'Objects':7}{'Wall s':>9}{'Client s':>9}{'Server s':>9}")
    with tempfile.TemporaryDirectory() as release_directory:
        install_launcher(Path(release_directory))
        for size in options.sizes:
            for group in options.groups:
                with tempfile.TemporaryDirectory() as directory:
                    time_group(group, size, Path(directory))


if __name__ == "__main__":
    main()
