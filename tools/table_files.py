#!/usr/bin/env python3
"""Acts on the RocksDB table files under a directory until it is terminated, for `run-scenario larger-than-memory`.

`evict` keeps the files out of the page cache, so that reads use the disk. Unlike a memory limit, it needs no privileges.
`read` is the control: it uses the disk and the processors as cold requests do, without involving a storage node.
"""

import argparse
import mmap
import multiprocessing
import os
import random
import signal
import sys
import time
from contextlib import suppress
from pathlib import Path

EVICTION_PASS_SECONDS = 2
# The read threads of three storage nodes.
READER_COUNT = 24
PAGE_BYTES = 4096
READ_BYTES = 2 * PAGE_BYTES
MIN_FILE_BYTES = 4 << 20


def list_table_files(directory: Path) -> list[Path]:
    return [Path(parent, name) for parent, _, names in os.walk(directory) for name in names if name.endswith(".sst")]


def evict_files(directory: Path) -> None:
    while True:
        paths = list_table_files(directory)
        for path in paths:
            # A compaction may have deleted the file.
            with suppress(FileNotFoundError), path.open("rb", buffering=0) as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            time.sleep(EVICTION_PASS_SECONDS / len(paths))
        if not paths:
            time.sleep(EVICTION_PASS_SECONDS)


def read_blocks(paths: list[Path], reads_per_second: float, core_count: float) -> None:
    """Reads random blocks at Poisson times, and spins after each until it has used its share of `core_count`."""
    page_counts_by_descriptor = {}
    for path in paths:
        with suppress(FileNotFoundError):
            if (size := path.stat().st_size) >= MIN_FILE_BYTES:
                page_counts_by_descriptor[os.open(path, os.O_RDONLY | os.O_DIRECT)] = size // PAGE_BYTES
    files = list(page_counts_by_descriptor.items())
    if not files:
        sys.exit(f"none of a reader's {len(paths)} table files has {MIN_FILE_BYTES} bytes")
    generator = random.Random()
    buffer = mmap.mmap(-1, READ_BYTES)
    due_time = time.monotonic()
    cpu_time_limit = time.thread_time()
    while True:
        due_time += generator.expovariate(reads_per_second)
        time.sleep(max(0, due_time - time.monotonic()))
        descriptor, page_count = generator.choice(files)
        os.preadv(descriptor, [buffer], generator.randrange(page_count - 1) * PAGE_BYTES)
        cpu_time_limit += core_count / reads_per_second
        while time.thread_time() < cpu_time_limit:
            pass


def run_readers(directory: Path, reads_per_second: float, core_count: float) -> None:
    paths = list_table_files(directory)
    shares = (reads_per_second / READER_COUNT, core_count / READER_COUNT)
    readers = [
        multiprocessing.Process(target=read_blocks, args=(paths[index::READER_COUNT], *shares), daemon=True)
        for index in range(READER_COUNT)
    ]
    for reader in readers:
        reader.start()
    # An ordinary exit terminates the readers.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    for reader in readers:
        reader.join()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["evict", "read"])
    parser.add_argument("directory", type=Path)
    parser.add_argument("--reads-per-second", type=float, default=17_000)
    parser.add_argument("--core-count", type=float, default=2.4, help="the CPU time that `read` uses each second")
    arguments = parser.parse_args()
    if not arguments.directory.is_dir():
        parser.error(f"directory={arguments.directory} is not a directory")
    if arguments.reads_per_second <= 0:
        parser.error(f"--reads-per-second {arguments.reads_per_second} must be positive")
    if arguments.action == "evict":
        evict_files(arguments.directory)
    else:
        run_readers(arguments.directory, arguments.reads_per_second, arguments.core_count)


if __name__ == "__main__":
    main()
