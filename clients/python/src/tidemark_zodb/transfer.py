"""Copies the current state of a ``Data.fs`` into Tidemark and back."""

import argparse
import contextlib
import pkgutil
import sys

from ZODB.POSException import POSError

from tidemark_zodb.exporting import export_file_storage
from tidemark_zodb.importing import import_file_storage
from tidemark_zodb.storage import TidemarkStorage


def main() -> None:
    parser = argparse.ArgumentParser(prog="tidemark-zodb", description=__doc__)
    parser.add_argument("direction", choices=["import", "export"])
    parser.add_argument("--socket", required=True, help="the path of the agent's socket")
    parser.add_argument(
        "--untransform",
        default="builtins:bytes",
        metavar="MODULE:FUNCTION",
        help="lets import inspect the records of a compressed or encrypted file",
    )
    parser.add_argument("--blob-directory", help="the blob-dir of the FileStorage")
    parser.add_argument("file", help="the FileStorage to read, or to create")
    arguments = parser.parse_args()
    try:
        untransform = pkgutil.resolve_name(arguments.untransform)
    except (AttributeError, ImportError, ValueError) as error:
        parser.error(f"--untransform: {error}")
    try:
        with contextlib.closing(TidemarkStorage(arguments.socket)) as storage:
            if arguments.direction == "import":
                record_count = import_file_storage(
                    arguments.file, storage, untransform, arguments.blob_directory
                )
            else:
                record_count = export_file_storage(
                    storage, arguments.file, arguments.blob_directory
                )
    except (OSError, POSError) as error:
        sys.exit(f"tidemark-zodb: {error}")
    print(f"Copied {record_count} objects")


if __name__ == "__main__":
    main()
