#!/usr/bin/env python3
"""Prints the CPU time and the context switches of a local cluster's threads during an interval. Linux only."""

import argparse
import contextlib
import json
import re
import time
from collections import Counter
from pathlib import Path

ThreadKey = tuple[str, str, str]


def read_threads(cluster_directory: Path) -> dict[ThreadKey, tuple[int, int]]:
    """Returns the CPU nanoseconds and the context switches by process name, thread name and thread ID."""
    threads = {}
    for process in json.loads((cluster_directory / "cluster.json").read_text())["processes"]:
        process_name = process["id"] if process["role"] == "storage" else process["role"]
        for task in Path(f"/proc/{process['pid']}/task").iterdir():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                thread_name = re.sub(r"\d+", "", (task / "comm").read_text().strip())
                cpu_nanos, _, switch_count = map(int, (task / "schedstat").read_text().split())
                threads[process_name, thread_name, task.name] = (cpu_nanos, switch_count)
    return threads


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_directory", type=Path, help="the --dir of `cluster up`")
    parser.add_argument("--seconds", type=float, default=10, help="default: 10")
    parser.add_argument("--rows", type=int, default=25, help="default: 25")
    options = parser.parse_args()
    before = read_threads(options.cluster_directory)
    time.sleep(options.seconds)
    cpu_nanos: Counter[str] = Counter()
    switch_counts: Counter[str] = Counter()
    for key, (nanos, switch_count) in read_threads(options.cluster_directory).items():
        earlier_nanos, earlier_switch_count = before.get(key, (0, 0))
        for name in (f"{key[0]} {key[1]}", "total"):
            cpu_nanos[name] += nanos - earlier_nanos
            switch_counts[name] += switch_count - earlier_switch_count
    print("CPU ms/s  switches/s  threads")
    for name, nanos in cpu_nanos.most_common(options.rows):
        print(f"{nanos / 1e6 / options.seconds:8.1f}  {switch_counts[name] / options.seconds:10.0f}  {name}")


if __name__ == "__main__":
    main()
