"""The tests of peers/compare. Each one runs on a started cluster and returns its figures."""

import json
import math
import os
import signal
import statistics
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

from peer_clusters import (
    PEER_CLIENT,
    PROGRAM_DIRECTORY,
    SHARDGATE,
    PeerError,
    Process,
    find_primary,
    list_processes,
    pin_command,
    read_cpu_seconds,
    run_program,
)
from peer_settings import Settings

WRITE_SHARE = 0.15
DRIVERS_BY_SYSTEM = {"shardgate": ["resp", "multiplex"], "valkey": ["valkey-pipelined", "valkey"]}
PIPELINED_DRIVERS = {"multiplex", "valkey-pipelined"}
VALKEY_DEFAULT_HERTZ = 10
VALKEY_MAX_HERTZ = 500
PLAIN_KEY = "player:__rand_int__"
# valkey-benchmark sleeps for 50 ms after every 64 connections that it opens.
PLAIN_CONNECTIONS_PER_CLIENT = 64
PLAIN_CALIBRATION_COUNT = 4
PLAIN_CALIBRATION_SECONDS = 1.2


@dataclass(frozen=True)
class Workload:
    """The options that all systems share."""

    player_count: int
    warm_up_seconds: int
    duration_seconds: int
    rate: int
    move_count: int
    shard_size: str
    failover_seconds: int


@dataclass
class Result:
    """The figures of one test, by label. Problems make a figure incomparable; violations are wrong answers."""

    column: str
    figures: dict[str, float]
    problems: list[str] = field(default_factory=list)
    violation_counts: dict[str, int] = field(default_factory=dict)
    checked_count: int = 0


@dataclass(frozen=True)
class Measurer:
    settings: Settings
    workload: Workload
    directory: Path
    wait_timeout_millis: int = 0

    def get_compilation_seconds(self) -> int:
        """Returns the additional warm-up for Shardgate's JIT compilers, until a bench run has completed."""
        is_cold = self.settings.system == "shardgate" and not (self.directory / "report.json").exists()
        return self.settings.get_number("compilation-seconds") if is_cold else 0

    def list_drivers(self) -> list[str]:
        """The last one runs the move and failover tests."""
        return DRIVERS_BY_SYSTEM.get(self.settings.system, [self.settings.system])

    def create_bench_command(self, driver: str, options: list[str]) -> list[str]:
        settings = self.settings
        if settings.system == "shardgate":
            command = [SHARDGATE, "bench", "--dir", str(self.directory)]
        else:
            properties = [f"-Dpeers.wait-timeout-millis={self.wait_timeout_millis}"]
            if driver == "mongodb":
                properties = [f"-Dpeers.read-preference={settings.get_text('read-preference')}"]
            command = [PEER_CLIENT, *properties, "--dir", str(self.directory), "bench"]
        warm_up_seconds = self.workload.warm_up_seconds + self.get_compilation_seconds()
        command += [*options, "--json", "--driver", driver, "--warm-up", f"{warm_up_seconds}s"]
        if driver not in PIPELINED_DRIVERS and "--connections" not in options:
            command += ["--connections", settings.get_text("connections")]
        if driver == "mongodb":
            command += ["--resend-share", "0"]
        return pin_command(command, settings.client_cpus)

    def run_bench(self, driver: str, options: list[str], killed_process: Process | None = None) -> Any:
        """Returns the JSON report. killed_process gets SIGKILL within the first second of the measured phase."""
        report_file = self.directory / "report.json"
        progress_lines = []
        command = self.create_bench_command(driver, options)
        with (
            report_file.open("w") as report,
            subprocess.Popen(command, stdout=report, stderr=subprocess.PIPE, text=True) as bench,
        ):
            try:
                for line in bench.stderr or []:
                    progress_lines.append(line)
                    if killed_process and " load: " in line:
                        # A group's write gap is measured from its first write in the phase.
                        time.sleep(0.2)
                        os.kill(killed_process["pid"], signal.SIGKILL)
                        killed_process = None
            except BaseException:
                bench.terminate()
                raise
        if report_file.stat().st_size == 0 or killed_process:
            raise PeerError(f"bench exited with code {bench.returncode}:\n{''.join(progress_lines[-25:])}")
        return json.loads(report_file.read_text())

    def create_result(self, driver: str, report: Any, figures: dict[str, float]) -> Result:
        verdict = report["verdict"]
        column = {"resp": "shardgate-resp", "multiplex": "shardgate-java"}.get(driver, driver)
        result = Result(column, figures, [], verdict["violationCounts"], verdict["operationCount"])
        if report["errorCount"]:
            result.problems.append(f"{report['errorCount']} errors")
        if verdict["unreadPlayerCount"]:
            result.problems.append(f"{verdict['unreadPlayerCount']} players without a final read")
        return result

    def list_game_options(self, duration_seconds: int) -> list[str]:
        return ["--players", str(self.workload.player_count), "--duration", f"{duration_seconds}s"]

    def measure_saturation(self) -> list[Result]:
        results = []
        for driver in self.list_drivers():
            is_pipelined = driver in PIPELINED_DRIVERS
            concurrency = self.settings.get_text("concurrency" if is_pipelined else "saturation-connections")
            options = [*self.list_game_options(self.workload.duration_seconds), "--concurrency", concurrency]
            if not is_pipelined:
                options += ["--connections", concurrency]
            # Every system has the same number of load threads, and therefore of sessions.
            report = self.run_bench(driver, [*options, "--threads", "4"])
            phase = report["phases"][0]
            figures = {
                "ops/core-s": phase["servers"]["operationsPerCoreSecond"],
                "ops/s": phase["operationsPerSecond"],
                "server cores": sum(phase["servers"]["cpuSeconds"].values()) / phase["seconds"],
                "client cores": phase["generatorCpuSeconds"] / phase["seconds"],
            }
            results.append(self.create_result(driver, report, figures))
        return results

    def set_valkey_timer_rate(self, hertz: int) -> None:
        for process in list_processes(self.directory):
            host, _, port = process["address"].rpartition(":")
            run_program(
                [str(PROGRAM_DIRECTORY / "valkey-cli"), "-h", host, "-p", port, "CONFIG", "SET", "hz", str(hertz)]
            )

    def measure_latency(self) -> list[Result]:
        """Short WAITAOF timeouts and a fast timer lower Valkey's latency, but cost throughput in the other tests."""
        if self.settings.system != "valkey":
            return self.measure_fixed_rate()
        self.set_valkey_timer_rate(VALKEY_MAX_HERTZ)
        timeout_millis = self.settings.get_number("latency-wait-timeout-millis")
        results = replace(self, wait_timeout_millis=timeout_millis).measure_fixed_rate()
        self.set_valkey_timer_rate(VALKEY_DEFAULT_HERTZ)
        return results

    def measure_fixed_rate(self) -> list[Result]:
        results = []
        for driver in self.list_drivers():
            options = [*self.list_game_options(self.workload.duration_seconds), "--rate", str(self.workload.rate)]
            report = self.run_bench(driver, options)
            stream = report["phases"][0]["streams"][0]
            figures = {"read p99 ms": stream["reads"]["p99Millis"], "write p99 ms": stream["writes"]["p99Millis"]}
            results.append(self.create_result(driver, report, figures))
        return results

    def measure_moves(self) -> list[Result]:
        driver = self.list_drivers()[-1]
        rate = self.settings.get_number("move-rate")
        options = ["hot-shard", "--rate", str(rate), "--shard-size", self.workload.shard_size, "--players", "2000"]
        options += ["--move-count", str(self.workload.move_count), "--move-interval", "500ms", "--duration", "1s"]
        options += ["--read-rate", "0", "--after-switch", "0s"]
        report = self.run_bench(driver, options)
        moves = report["moves"]["details"]
        gaps = [move["longestWriteGapMillis"] for move in moves]
        slowest_writes = [move["slowestWriteMillis"] for move in moves]
        figures = {
            "writes/s": rate,
            "gap ms, median": statistics.median(gaps),
            "gap ms, max": max(gaps),
            "slowest write ms, median": statistics.median(slowest_writes),
            "slowest write ms, max": max(slowest_writes),
            "duration s, median": statistics.median(move["durationMillis"] for move in moves) / 1000,
        }
        result = self.create_result(driver, report, figures)
        result.problems += [
            f"{move['outcome']} {move['reason'][:200]}" for move in moves if move["outcome"] != "COMPLETED"
        ]
        hot_stream = report["phases"][1]["streams"][0]
        if hot_stream["writes"]["p50Millis"] > 100:
            result.problems.append(f"rate not held: write p50 {hot_stream['writes']['p50Millis']:.0f} ms")
        return [result]

    def measure_failover(self) -> list[Result]:
        driver = self.list_drivers()[-1]
        seconds = self.workload.failover_seconds
        options = ["--players", "2000", "--duration", f"{seconds}s", "--rate", "2000", "--write-share", "0.5"]
        options += ["--operation-timeout", f"{seconds}s"]
        report = self.run_bench(driver, options, find_primary(self.directory, 0))
        outage_millis = report["phases"][0]["longestWriteGapMillisByGroup"]["0"]
        result = self.create_result(driver, report, {"write outage ms": outage_millis})
        if outage_millis > (seconds - 1.5) * 1000:
            result.problems.append("the outage may have outlasted --failover-duration")
        return [result]

    def run_plain_command(self, command: list[str], request_count: int, connection_count: int) -> float:
        """Spreads the connections over unpipelined valkey-benchmark processes, and returns the elapsed seconds."""
        role = "router" if self.settings.system == "shardgate" else "storage"
        servers = [process["address"] for process in list_processes(self.directory) if process["role"] == role]
        client_count = max(1, math.ceil(connection_count / PLAIN_CONNECTIONS_PER_CLIENT))
        addresses = [servers[index % len(servers)] for index in range(client_count)]
        options = ["-q", "-r", str(self.workload.player_count), "-n", str(max(1, request_count // client_count))]
        options += ["-c", str(max(1, connection_count // client_count))]

        def run_client(address: str) -> None:
            host, _, port = address.rpartition(":")
            arguments = [str(PROGRAM_DIRECTORY / "valkey-benchmark"), "-h", host, "-p", port, *options, *command]
            run_program(arguments, self.settings.client_cpus)

        start_time = time.monotonic()
        with ThreadPoolExecutor(len(addresses)) as executor:
            list(executor.map(run_client, addresses))
        return time.monotonic() - start_time

    def run_plain_mix(self, request_count: int, writer_share: float) -> tuple[float, float]:
        """Returns the seconds of the reads and of the writes. writer_share of the connections send the writes."""
        connection_count = self.settings.get_number("plain-connections")
        writer_count = round(connection_count * writer_share)
        write_count = round(request_count * WRITE_SHARE)
        with ThreadPoolExecutor(2) as executor:
            reads = executor.submit(
                self.run_plain_command,
                ["HGETALL", PLAIN_KEY],
                request_count - write_count,
                connection_count - writer_count,
            )
            writes = executor.submit(
                self.run_plain_command, ["HINCRBY", PLAIN_KEY, "gold", "1"], write_count, writer_count
            )
            return reads.result(), writes.result()

    def measure_plain(self) -> list[Result]:
        """valkey-benchmark pipelines a command sequence, so reads and writes come from separate processes."""
        fields = ["gold", "1000000", "purchases", "0"]
        for letter in "ABCDEFGHIJKLMN":
            fields += [f"{letter}_x", os.urandom(34).hex()]
        # A single process creates each key once.
        load_command = ["--sequential", "HSET", PLAIN_KEY, *fields]
        self.run_plain_command(load_command, self.workload.player_count, PLAIN_CONNECTIONS_PER_CLIENT)
        # The warm-up divides the connections so that both processes end together.
        rate = 50_000.0
        writer_share = WRITE_SHARE
        for _ in range(PLAIN_CALIBRATION_COUNT + round(self.get_compilation_seconds() / PLAIN_CALIBRATION_SECONDS)):
            request_count = round(rate * PLAIN_CALIBRATION_SECONDS)
            read_seconds, write_seconds = self.run_plain_mix(request_count, writer_share)
            rate = request_count / max(read_seconds, write_seconds)
            writer_weight = writer_share * write_seconds
            writer_share = min(0.9, writer_weight / (writer_weight + (1 - writer_share) * read_seconds))
        request_count = round(rate * self.workload.duration_seconds)
        start_cpu_seconds = read_cpu_seconds(self.directory)
        seconds = max(self.run_plain_mix(request_count, writer_share))
        cpu_seconds = read_cpu_seconds(self.directory) - start_cpu_seconds
        column = "shardgate-resp" if self.settings.system == "shardgate" else self.settings.system
        return [Result(column, {"ops/core-s": request_count / cpu_seconds, "ops/s": request_count / seconds})]
