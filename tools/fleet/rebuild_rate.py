#!/usr/bin/env python3
"""Measures the rebuild of a follower with an empty disk, the players' latency meanwhile, and the disk's write rate.

The first run fills --dir with incompressible values, and later runs reuse it. To compare releases, run the older first.
"""

import argparse
import json
import os
import shutil
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from local_fleet import LAUNCHER, list_processes

VALUE_BYTES = 200_000
CONNECTION_COUNT = 16
TIMEOUT_SECONDS = 600


def run_command(options: argparse.Namespace, arguments: str) -> str:
    return subprocess.check_output([options.launcher, *arguments.split(), "--dir", options.dir], text=True)


def write_values(options: argparse.Namespace, first_index: int) -> None:
    with socket.create_connection(("127.0.0.1", options.base_port)) as connection:
        replies = connection.makefile("rb")
        for index in range(first_index, options.gigabytes * 10**9 // VALUE_BYTES, CONNECTION_COUNT):
            request = b"*3\r\n$3\r\nSET\r\n$9\r\n%09d\r\n$%d\r\n%b\r\n" % (index, VALUE_BYTES, os.urandom(VALUE_BYTES))
            reply = b"-TRYAGAIN"
            while reply.startswith((b"-TRYAGAIN", b"-TIMEOUT")):
                connection.sendall(request)
                reply = replies.readline()
            if reply != b"+OK\r\n":
                raise RuntimeError(f"SET of index={index} got reply={reply!r}")


def measure_disk(directory: Path) -> None:
    block, block_count = os.urandom(10**7), 200
    start_seconds = time.monotonic()
    with (directory / "probe").open("wb") as probe:
        for _ in range(block_count):
            probe.write(block)
        os.fsync(probe.fileno())
    print(f"disk: {len(block) * block_count / 1e6 / (time.monotonic() - start_seconds):.0f} MB/s")
    (directory / "probe").unlink()


def start_load(options: argparse.Namespace, duration: str) -> subprocess.Popen[str]:
    (options.dir / "stop").unlink(missing_ok=True)
    progress_path = options.dir / "bench.log"
    arguments = f"bench --rate 6400 --players 10000 --warm-up 4s --duration {duration} --json"
    command = [options.launcher, *arguments.split(), "--dir", options.dir, "--stop-file", options.dir / "stop"]
    with progress_path.open("w") as progress:
        bench = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=progress, text=True)
    while bench.poll() is None and " load:" not in progress_path.read_text():
        time.sleep(0.1)
    return bench


def print_latency(label: str, bench: subprocess.Popen[str]) -> None:
    stream = json.loads(bench.communicate()[0])["phases"][0]["streams"][0]
    latencies = {kind: stream[kind]["p99Millis"] for kind in ("reads", "writes")}
    print(f"{label}: p99 in ms {latencies}, bench exit code {bench.returncode}")


def wait_until_healthy(options: argparse.Namespace) -> Any:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (status := json.loads(run_command(options, "status --json")))["groups"][0]["healthy"]:
        if time.monotonic() > deadline:
            raise TimeoutError(f"problems={status['problems']} remain after {TIMEOUT_SECONDS} s")
        time.sleep(0.5)
    return status


def measure_rebuild(options: argparse.Namespace) -> None:
    print_latency("control", start_load(options, "6s"))
    status = wait_until_healthy(options)
    megabytes = sum(shard["sizeBytes"] for shard in status["shards"]) / 1e6
    follower = next(
        process
        for process in list_processes(options.dir)
        if process["role"] == "storage" and process["id"] != status["groups"][0]["primary"]
    )
    os.kill(follower["pid"], signal.SIGKILL)
    time.sleep(1)
    shutil.rmtree(follower["dataDirectory"])
    measure_disk(options.dir)
    bench = start_load(options, "1h")
    try:
        start_seconds = time.monotonic()
        run_command(options, f"cluster start-node {follower['id']}")
        wait_until_healthy(options)
        seconds = time.monotonic() - start_seconds
    finally:
        (options.dir / "stop").touch()
    print_latency("during the rebuild", bench)
    print(f"rebuild of {megabytes:.0f} MB in {seconds:.1f} s: {megabytes / seconds:.0f} MB/s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="directory of the cluster")
    parser.add_argument("--launcher", type=Path, default=LAUNCHER, help="default: that of this checkout")
    parser.add_argument("--gigabytes", type=int, default=20, help="default: 20")
    parser.add_argument("--base-port", type=int, default=7400, help="default: 7400")
    options = parser.parse_args()
    is_new = not options.dir.exists()
    try:
        run_command(options, f"cluster up --detach --groups 1 --shards 16 --base-port {options.base_port}")
        if is_new:
            with ThreadPoolExecutor(CONNECTION_COUNT) as executor:
                list(executor.map(lambda index: write_values(options, index), range(CONNECTION_COUNT)))
        measure_rebuild(options)
    finally:
        run_command(options, "cluster down")


if __name__ == "__main__":
    main()
