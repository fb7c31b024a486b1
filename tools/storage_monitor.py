#!/usr/bin/env python3
"""Limits the page cache of data directories, and serves their disk figures for `bench --monitor`. Linux only.

It needs no privileges. When the cached part of a directory's table files exceeds the limit, it evicts whole files, in
turn. It counts the CPU time and the disk traffic of every process that has one of the directories as an argument.
"""

import argparse
import contextlib
import ctypes
import http.server
import mmap
import os
import random
import threading
import time
from collections import Counter
from pathlib import Path

# The table files of RocksDB and of WiredTiger. Logs are never evicted: the next append would wait for a read.
TABLE_SUFFIXES = (".sst", ".blob", ".wt")
EVICTION_INTERVAL_SECONDS = 0.5
# Examining every page would take about 3% of a core for each gigabyte of tables.
STRIPE_COUNT = 16
MEBIBYTE = 1 << 20
LIBC = ctypes.CDLL(None, use_errno=True)


def list_table_files(directory: Path) -> list[str]:
    """Unlike Path.rglob, os.walk tolerates a directory that is deleted meanwhile."""
    return sorted(
        os.path.join(parent, name)
        for parent, _, names in os.walk(directory)
        for name in names
        if name.endswith(TABLE_SUFFIXES)
    )


def measure_tables(directory: Path) -> dict[str, int]:
    """Returns the size of each table file, with one path for a file that a checkpoint also links."""
    files_by_inode = {}
    for path in list_table_files(directory):
        with contextlib.suppress(FileNotFoundError):
            status = os.stat(path)
            files_by_inode[status.st_ino] = (path, status.st_size)
    return dict(files_by_inode.values())


def estimate_cached_bytes(path: str) -> int:
    """Examines one random stripe of the file. Returns 0 for a file that is empty or has been deleted."""
    try:
        with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY) as mapping:
            page_flags = ctypes.create_string_buffer(len(mapping) // mmap.PAGESIZE // STRIPE_COUNT)
            stripe_bytes = len(page_flags) * mmap.PAGESIZE
            offset = random.randrange(STRIPE_COUNT) * stripe_bytes
            address = ctypes.addressof(ctypes.c_char.from_buffer(mapping, offset))
            if LIBC.mincore(ctypes.c_void_p(address), ctypes.c_size_t(stripe_bytes), page_flags) != 0:
                raise OSError(ctypes.get_errno(), f"mincore failed for path={path}")
            return page_flags.raw.count(1) * mmap.PAGESIZE * STRIPE_COUNT
    except (FileNotFoundError, ValueError):
        return 0


class PageCacheLimit:
    """Keeps the cached part of one directory's table files near limit_bytes."""

    def __init__(self, directory: Path, limit_bytes: int) -> None:
        self.directory = directory
        self.limit_bytes = limit_bytes
        self.last_evicted_path = ""

    def evict_excess(self) -> None:
        cached_bytes = {path: estimate_cached_bytes(path) for path in measure_tables(self.directory)}
        excess_bytes = sum(cached_bytes.values()) - self.limit_bytes
        for path in sorted(cached_bytes, key=lambda path: (path <= self.last_evicted_path, path)):
            if excess_bytes <= 0:
                return
            with contextlib.suppress(FileNotFoundError), open(path, "rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            excess_bytes -= cached_bytes[path]
            self.last_evicted_path = path


def read_process_metrics(process_directory: Path) -> dict[str, float]:
    cpu_ticks = (process_directory / "stat").read_text().rpartition(")")[2].split()[11:13]
    io_counters = dict(line.split(": ") for line in (process_directory / "io").read_text().splitlines())
    return {
        "process_cpu_seconds_total": sum(map(int, cpu_ticks)) / os.sysconf("SC_CLK_TCK"),
        "storage_read_bytes_total": int(io_counters["read_bytes"]),
        "storage_written_bytes_total": int(io_counters["write_bytes"]),
    }


def format_metrics(directories: list[Path]) -> str:
    names = {os.fsencode(directory) for directory in directories}
    metrics = Counter(storage_table_bytes=sum(sum(measure_tables(path).values()) for path in directories))
    for process_directory in Path("/proc").glob("[0-9]*"):
        # A process can exit meanwhile, or belong to another user.
        with contextlib.suppress(FileNotFoundError, ProcessLookupError, PermissionError):
            arguments = (process_directory / "cmdline").read_bytes().replace(b"=", b"\0").split(b"\0")
            if int(process_directory.name) != os.getpid() and not names.isdisjoint(arguments):
                metrics.update(read_process_metrics(process_directory))
    return "".join(f"{name} {value}\n" for name, value in metrics.items())


def start_server(host: str, port: int, directories: list[Path]) -> None:
    class MetricsHandler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            body = format_metrics(directories).encode()
            self.send_response_only(http.HTTPStatus.OK)
            self.send_header("Content-Length", str(len(body)))
            self.send_header("Connection", "close")
            self.end_headers()
            self.wfile.write(body)

    server = http.server.HTTPServer((host, port), MetricsHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+", metavar="DIRECTORY", help="as the servers name them")
    parser.add_argument("--page-cache-mib", type=int, help="the limit for each directory; default: none")
    parser.add_argument("--host", default="127.0.0.1", help="the address to listen on; default: 127.0.0.1")
    parser.add_argument("--port", type=int, required=True)
    arguments = parser.parse_args()
    start_server(arguments.host, arguments.port, arguments.directories)
    limits = []
    if arguments.page_cache_mib is not None:
        limits = [PageCacheLimit(path, arguments.page_cache_mib * MEBIBYTE) for path in arguments.directories]
    while True:
        time.sleep(EVICTION_INTERVAL_SECONDS)
        for limit in limits:
            limit.evict_excess()


if __name__ == "__main__":
    main()
