"""The tunable values of the compared systems. journal/peers.md has the measurements behind the defaults."""

import argparse
import os
import shlex
from dataclasses import dataclass

DEFAULT_VALUES = {
    "shardgate.options": "--groups 3 --event-loops 4",
    "shardgate.compilation-seconds": "12",
    "shardgate.connections": "256",
    "shardgate.saturation-connections": "1024",
    "shardgate.concurrency": "4096",
    "shardgate.move-rate": "8000",
    "shardgate.plain-connections": "512",
    "valkey.options": "--hash-max-listpack-value 128",
    "valkey.connections": "256",
    "valkey.saturation-connections": "3072",
    "valkey.concurrency": "4096",
    "valkey.latency-wait-timeout-millis": "1",
    "valkey.failure-timeout-millis": "1000",
    "valkey.move-rate": "8000",
    "valkey-single.options": "--hash-max-listpack-value 128",
    "valkey-single.plain-connections": "256",
    "mongodb.options": "--wiredTigerCacheSizeGB 2",
    "mongodb.router-options": "",
    "mongodb.routers": "2",
    "mongodb.connections": "128",
    "mongodb.saturation-connections": "128",
    "mongodb.read-preference": "primary",
    "mongodb.failure-timeout-millis": "1000",
    "mongodb.move-rate": "2000",
}


@dataclass(frozen=True)
class Settings:
    """One system's view of the settings. The CPU lists have the syntax of taskset."""

    system: str
    values: dict[str, str]
    base_port: int
    server_cpus: str
    client_cpus: str

    def get_text(self, name: str) -> str:
        return self.values[f"{self.system}.{name}"]

    def get_number(self, name: str) -> int:
        return int(self.get_text(name))

    def get_arguments(self, name: str) -> list[str]:
        return shlex.split(self.get_text(name))


def parse_assignment(text: str) -> tuple[str, str]:
    name, separator, value = text.partition("=")
    if not separator or name not in DEFAULT_VALUES:
        raise argparse.ArgumentTypeError(f"'{text}' must be NAME=VALUE, with NAME one of {', '.join(DEFAULT_VALUES)}")
    if DEFAULT_VALUES[name].isdecimal() and not value.isdecimal():
        raise argparse.ArgumentTypeError(f"{name}='{value}' must be a non-negative integer")
    return name, value


def add_settings_arguments(parser: argparse.ArgumentParser) -> None:
    cpus = [str(cpu) for cpu in sorted(os.sched_getaffinity(0))]
    server_cpu_count = max(1, len(cpus) * 5 // 8)
    server_cpus = ",".join(cpus[:server_cpu_count])
    client_cpus = ",".join(cpus[server_cpu_count:] or cpus)
    parser.add_argument("--server-cpus", default=server_cpus, metavar="LIST", help="default: the first 5/8 of the CPUs")
    parser.add_argument("--client-cpus", default=client_cpus, metavar="LIST", help="default: the other 3/8")
    parser.add_argument("--base-port", type=int, default=18000, help="the first of 200 loopback ports; default: 18000")
    parser.add_argument(
        "--set",
        type=parse_assignment,
        action="append",
        default=[],
        metavar="NAME=VALUE",
        help="override a default: " + ", ".join(f"{name}='{value}'" for name, value in DEFAULT_VALUES.items()),
    )


def create_settings(system: str, arguments: argparse.Namespace) -> Settings:
    values = DEFAULT_VALUES | dict(arguments.set)
    return Settings(system, values, arguments.base_port, arguments.server_cpus, arguments.client_cpus)
