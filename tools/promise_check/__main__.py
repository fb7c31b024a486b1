"""Records what clients send and receive, and checks the record against Shardgate's promises."""

import argparse
import asyncio
import os
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable
from functools import partial
from pathlib import Path

from .archive import ARCHIVE_KINDS, Archive, check_restore_points
from .checker import check_history
from .cluster import Cluster
from .damage import SCRUB_OPTIONS, DamageDriver
from .faults import FaultDriver
from .handoffs import HandoffDriver
from .history import load_history, partition_attempts
from .identity import IdentityDriver
from .recovery import RecoveryDriver, RecoveryWorkload
from .recovery_checker import check_recovery_history
from .restore import RestoreDriver
from .rolling_upgrade import RollingUpgradeDriver
from .upgrade import UpgradeDriver
from .workload import LoadSettings, Workload, record_load

NAMESPACE_VARIABLE = "PROMISE_CHECK_PARENT_NAMESPACE"
FAULT_FREE_SECONDS = 20
DRIVERS = {
    "random": FaultDriver,
    "handoffs": HandoffDriver,
    "recovery": RecoveryDriver,
    "restore": RestoreDriver,
    "identity": IdentityDriver,
    "damage": DamageDriver,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bin/check-promises", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    local = commands.add_parser("local", help="start a cluster, and run the load with moves, lag and faults")
    remote = commands.add_parser("remote", help="run the load against a running cluster, and inject nothing")
    for command, retention_seconds in ((local, 30), (remote, 3600)):
        command.add_argument("--output-directory", type=Path, required=True, help="must not exist")
        command.add_argument("--minutes", type=float, default=5)
        command.add_argument("--seed", type=int, default=1)
        command.add_argument("--rate", type=float, default=800, help="upper bound on operations per second")
        command.add_argument("--retention-seconds", type=int, default=retention_seconds, help="of request IDs")
        command.add_argument("--large-workers", type=int, default=2, help="concurrent writers of up to 15 MiB")
        command.add_argument("--cold-players", type=int, default=0, help="further players with 260 KB each")
    faults = local.add_mutually_exclusive_group()
    faults.add_argument("--faults", choices=DRIVERS, default="random")
    faults.add_argument("--upgrade-from", type=Path, help="start with this launcher of release 0.1.0, and upgrade")
    faults.add_argument(
        "--rolling-upgrade-from",
        type=Path,
        help="start with this launcher of release 0.3.0 or later; upgrade, roll back and upgrade",
    )
    local.add_argument("--backup", action="store_true", help="run a continuous backup, and check two restores of it")
    local.add_argument("--launcher", type=Path, default=Path(__file__).parents[2] / "bin/shardgate")
    local.add_argument("--groups", type=int, default=2, choices=range(2, 9))
    local.add_argument("--shards", type=int, default=16, help="tokens evict entries above about 70 shards")
    local.add_argument("--splits", type=int, help="about this many splits follow the first 4; by default 2 a minute")
    local.add_argument("--pool-shards", type=int, default=0, help="shards of a second pool with half of the players")
    local.add_argument("--tls", action="store_true", help="use TLS on every connection; needs openssl")
    local.add_argument("--full-disks", action="store_true", help="keep the data in tmpfs volumes, and fill them")
    remote.add_argument("--tls-ca", type=Path, help="use TLS, and trust these PEM certificates")
    remote.add_argument("--routers", required=True, help="HOST:PORT,...; the password is SHARDGATE_CLIENT_PASSWORD")
    remote.add_argument("--recovery-seconds", type=float, default=10, help="delay before the final reads")
    remote.add_argument("--wrong-clocks", action="store_true", help="an old request ID may take effect, at most once")
    commands.add_parser("check", help="check a recorded history").add_argument("history", type=Path)
    arguments = parser.parse_args()
    if arguments.command == "local":
        if arguments.upgrade_from and arguments.splits:
            parser.error("--splits needs format level 4 from the start, so it excludes --upgrade-from")
        if arguments.backup and (arguments.upgrade_from or arguments.faults in ("recovery", "restore")):
            parser.error("--backup excludes --upgrade-from, --faults recovery and --faults restore")
        if arguments.splits is None:
            arguments.splits = 0 if arguments.upgrade_from else max(4, round(2 * arguments.minutes))
    return arguments


def print_report(history_path: Path, driver_failures: list[str]) -> int:
    settings, attempts = load_history(history_path)
    print(f"{len(attempts)} attempts")
    for (kind, status), count in sorted(Counter((item.kind, item.get_status()) for item in attempts).items()):
        print(f"{count:9} {kind} {status}")
    acknowledged = [attempt for attempt in attempts if attempt.outcome == "OK"]
    print(f"{sum(attempt.is_multiplexed for attempt in acknowledged):9} OK in CALL")
    print(f"{sum(attempt.has_child_entry for attempt in acknowledged):9} OK in CALL with the entry of a child")
    print(f"{sum(attempt.is_large for attempt in acknowledged):9} OK large writes")
    print(f"{sum(attempt.content_version is not None for attempt in acknowledged):9} OK content reads")
    has_data_loss = any(attempt.kind == "data_loss" for attempt in attempts)
    restored_reads, attempts = partition_attempts(attempts, ARCHIVE_KINDS)
    violations = (check_recovery_history if has_data_loss else check_history)(settings, attempts)
    if restored_reads:
        violations += check_restore_points(restored_reads, attempts)
    for rule, count in Counter(violation.rule for violation in violations).items():
        print(f"VIOLATION {rule}: {count}")
        for violation in [violation for violation in violations if violation.rule == rule][:3]:
            print("  example", violation.detail)
            for attempt in violation.evidence[:8]:
                print("   ", attempt.format_json()[:500])
    for failure in driver_failures:
        print("FAILURE", failure)
    has_failed = bool(violations or driver_failures)
    print("Verdict:", "FAILED" if has_failed else "OK")
    return int(has_failed)


def create_load_settings(
    arguments: argparse.Namespace,
    router_addresses: list[str],
    password: str | None,
    tls_ca_path: Path | None,
    fault_free_seconds: float,
) -> LoadSettings:
    return LoadSettings(
        router_addresses=router_addresses,
        password=password,
        tls_ca_path=tls_ca_path,
        seed=arguments.seed,
        duration_seconds=arguments.minutes * 60,
        operations_per_second=arguments.rate,
        retention_seconds=arguments.retention_seconds,
        fault_free_seconds=fault_free_seconds,
        large_worker_count=arguments.large_workers,
        cold_player_count=arguments.cold_players,
    )


def enter_network_namespace(launchers: list[Path]) -> None:
    """Replaces this process with a copy in new network and mount namespaces, unless it is that copy."""
    namespace = os.readlink("/proc/self/ns/net")
    if os.environ.get(NAMESPACE_VARIABLE, namespace) == namespace:
        # A checkout builds here, while Maven still has a network.
        for launcher in launchers:
            subprocess.run([launcher, "--version"], check=True)
        command = [
            "unshare",
            "--map-root-user",
            "--net",
            "--mount",
            sys.executable,
            "-m",
            "promise_check",
            *sys.argv[1:],
        ]
        os.execvpe("unshare", command, os.environ | {NAMESPACE_VARIABLE: namespace})


def run_local(arguments: argparse.Namespace) -> int:
    first_launcher = arguments.upgrade_from or arguments.rolling_upgrade_from or arguments.launcher
    enter_network_namespace([first_launcher, arguments.launcher])
    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, signal.default_int_handler)
    output_directory = arguments.output_directory.resolve()
    output_directory.mkdir(parents=True)
    history_path = output_directory / "history.jsonl"
    storage_options = [f"--request-id-retention={arguments.retention_seconds}s"]
    if arguments.faults == "damage":
        storage_options += SCRUB_OPTIONS
    cluster = Cluster(
        first_launcher,
        output_directory,
        arguments.groups,
        storage_options,
        arguments.tls,
        arguments.full_disks,
    )
    cluster.is_first_release = arguments.upgrade_from is not None
    try:
        cluster.start_cluster(arguments.shards, arguments.pool_shards)
        router_addresses = [router.get_address() for router in cluster.routers]
        tls_ca_path = cluster.authority.certificate_path if cluster.authority else None
        settings = create_load_settings(arguments, router_addresses, cluster.password, tls_ca_path, FAULT_FREE_SECONDS)
        settings.has_hash_tag_order = lambda: not cluster.is_first_release
        settings.has_ordered_wait = settings.has_trades = arguments.upgrade_from is None
        if arguments.rolling_upgrade_from and b" 0.3.0\n" in subprocess.check_output([first_launcher, "--version"]):
            settings.is_earlier_router = lambda address: any(
                router.get_address() == address and router.launcher == first_launcher for router in cluster.routers
            )
        archive = Archive(cluster, arguments.seed, settings.duration_seconds) if arguments.backup else None
        create_driver: Callable[[Cluster, int, float, float], FaultDriver] = DRIVERS[arguments.faults]
        if arguments.upgrade_from or arguments.rolling_upgrade_from:
            create_driver = partial(
                UpgradeDriver if arguments.upgrade_from else RollingUpgradeDriver, arguments.launcher
            )
        driver = create_driver(cluster, arguments.seed, settings.duration_seconds, FAULT_FREE_SECONDS)
        if arguments.splits:
            driver.start_splits(arguments.seed, arguments.splits)
        create_workload = RecoveryWorkload if isinstance(driver, RecoveryDriver) else Workload
        restore_next_point = archive.restore_next_point if archive else lambda: False
        asyncio.run(record_load(settings, history_path, driver.wait_for_recovery, create_workload, restore_next_point))
        (output_directory / "status.json").write_text(cluster.run_command("status").stdout)
    finally:
        cluster.kill_processes()
    for event, count in sorted(driver.event_counts.items()):
        print(f"{count:9} {event}")
    exit_code = print_report(history_path, driver.failures)
    if exit_code == 0:
        shutil.rmtree(output_directory / "data")
    return exit_code


def run_remote(arguments: argparse.Namespace) -> int:
    arguments.output_directory.mkdir(parents=True)
    history_path = arguments.output_directory / "history.jsonl"
    password = os.environ.get("SHARDGATE_CLIENT_PASSWORD")
    settings = create_load_settings(arguments, arguments.routers.split(","), password, arguments.tls_ca, 0)
    settings.has_wrong_clocks = arguments.wrong_clocks
    asyncio.run(record_load(settings, history_path, lambda: time.sleep(arguments.recovery_seconds)))
    return print_report(history_path, [])


def main() -> int:
    arguments = parse_arguments()
    if arguments.command == "check":
        return print_report(arguments.history, [])
    if arguments.output_directory.exists():
        sys.exit(f"--output-directory {arguments.output_directory} already exists")
    return run_local(arguments) if arguments.command == "local" else run_remote(arguments)


if __name__ == "__main__":
    sys.exit(main())
