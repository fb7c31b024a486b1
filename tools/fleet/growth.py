#!/usr/bin/env python3
"""Grows a local cluster under load from one group, by `cluster add-group` and the balancer alone.

A primary is killed or paused after every third group. The exit code is 1 if the history has a violation, or if the
busiest group ends above 1.15 times the mean load.
"""

import argparse
import json
import random
import subprocess
import sys
import time
from pathlib import Path

from local_fleet import LAUNCHER, inject_fault, run_command

MAX_IMBALANCE = 1.15


def wait_until_balanced(directory: Path, timeout_seconds: int) -> bool:
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        time.sleep(10)
        status = json.loads(run_command(directory, "status", "--json"))
        print(f"{len(status['shards'])} shards, balancer: {status['balancer']}", flush=True)
        has_load = any(shard["readsPerSecond"] >= 1 for shard in status["shards"])
        if has_load and not status["problems"] and status["balancer"]["imbalance"] <= MAX_IMBALANCE:
            return True
    return False


def grow_under_load(directory: Path, options: argparse.Namespace) -> bool:
    stop_path, progress_path, report_path = directory / "stop", directory / "bench.log", directory / "bench.json"
    arguments = f"--rate {options.rate} --duration 2h --warm-up 5s --players 50000 --zipf 0.6 --threads 1 --json"
    with progress_path.open("w") as progress, report_path.open("w") as output:
        bench = subprocess.Popen(
            [LAUNCHER, "bench", "--dir", directory, "--stop-file", stop_path, *arguments.split()],
            stdout=output,
            stderr=progress,
        )
    try:
        while bench.poll() is None and " load:" not in progress_path.read_text():
            time.sleep(0.5)
        run_command(directory, "balancer", "on")
        for group_id in range(1, options.groups):
            print(run_command(directory, "cluster", "add-group"), end="", flush=True)
            if group_id % 3 == 0:
                inject_fault(directory, random.randrange(group_id), is_pause=group_id % 2 == 0)
        is_balanced = wait_until_balanced(directory, options.timeout_seconds)
    finally:
        stop_path.touch()
        exit_code = bench.wait()
    report = json.loads(report_path.read_text())
    print(f"{report['phases'][0]['seconds']:.0f} s, {report['errorCount']} errors, verdict: {report['verdict']}")
    return is_balanced and exit_code == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="directory of a new cluster")
    defaults = {"groups": 16, "shards": 128, "base-port": 7400, "rate": 4_000, "timeout-seconds": 300}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default, help=f"default: {default}")
    options = parser.parse_args()
    layout = f"--groups 1 --shards {options.shards} --base-port {options.base_port}"
    try:
        run_command(options.dir, "cluster", "up", "--detach", *layout.split())
        return 0 if grow_under_load(options.dir, options) else 1
    finally:
        run_command(options.dir, "cluster", "down")


if __name__ == "__main__":
    sys.exit(main())
