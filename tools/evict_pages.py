#!/usr/bin/env python3
"""Keeps the table files under a directory out of the page cache until it is terminated, so that reads use the disk.

Unlike a memory limit, this needs no privileges and affects no other file.
"""

import argparse
import os
import time
from contextlib import suppress
from pathlib import Path

PASS_SECONDS = 2


def evict_file(path: Path) -> None:
    # A compaction may have deleted the file.
    with suppress(FileNotFoundError), path.open("rb", buffering=0) as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def list_table_files(directory: Path) -> list[Path]:
    return [Path(parent, name) for parent, _, names in os.walk(directory) for name in names if name.endswith(".sst")]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    directory = parser.parse_args().directory
    if not directory.is_dir():
        parser.error(f"directory={directory} is not a directory")
    while True:
        paths = list_table_files(directory)
        for path in paths:
            evict_file(path)
            time.sleep(PASS_SECONDS / len(paths))
        if not paths:
            time.sleep(PASS_SECONDS)


if __name__ == "__main__":
    main()
