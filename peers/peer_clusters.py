"""Installs, starts and stops the compared systems on loopback addresses. Linux only."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import TypedDict

from peer_settings import Settings

ROOT_DIRECTORY = Path(__file__).resolve().parent.parent
SHARDGATE = str(ROOT_DIRECTORY / "bin" / "shardgate")
PEER_CLIENT = str(ROOT_DIRECTORY / "peers" / "client")
PROGRAM_DIRECTORY = ROOT_DIRECTORY / "dist" / "peers" / "bin"
PACKAGES = ["mongodb=7.0", "valkey-server=9"]
HOST = "127.0.0.1"
GROUP_COUNT = 3
MEMBER_COUNT = 3
VALKEY_BUS_PORT_OFFSET = 100
WAIT_TIMEOUT_SECONDS = 30


class PeerError(Exception):
    """A failure whose message is complete without a stack trace."""


class Process(TypedDict):
    """An entry of cluster.json. Shardgate's entries have no group."""

    id: str
    role: str
    group: int
    pid: int
    address: str


def run_program(arguments: list[str], cpus: str = "") -> str:
    """Returns the standard output of a program that must succeed."""
    result = subprocess.run(pin_command(arguments, cpus), capture_output=True, text=True, check=False)
    if result.returncode != 0:
        output = (result.stdout + result.stderr)[-3000:]
        raise PeerError(f"{' '.join(arguments[:6])} exited with code {result.returncode}:\n{output}")
    return result.stdout


def pin_command(arguments: list[str], cpus: str) -> list[str]:
    return ["taskset", "--cpu-list", cpus, *arguments] if cpus else arguments


def wait_until(description: str, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise PeerError(f"timeout={WAIT_TIMEOUT_SECONDS}s expired while waiting until {description}")
        time.sleep(0.05)


def install_programs() -> None:
    if all((PROGRAM_DIRECTORY / name).exists() for name in ("mongos", "valkey-server")):
        return
    if not shutil.which("micromamba"):
        raise PeerError(f"micromamba must be on PATH to install {' and '.join(PACKAGES)} from conda-forge")
    options = ["--yes", "--quiet", "--override-channels", "--channel", "conda-forge"]
    run_program(["micromamba", "create", *options, "--prefix", str(PROGRAM_DIRECTORY.parent), *PACKAGES])


def list_processes(directory: Path) -> list[Process]:
    processes: list[Process] = json.loads((directory / "cluster.json").read_text())["processes"]
    return processes


def read_cpu_seconds(directory: Path) -> float:
    """Returns the CPU time of all of a cluster's processes and their terminated children."""
    tick_count = 0
    for process in list_processes(directory):
        fields = Path(f"/proc/{process['pid']}/stat").read_text().rpartition(")")[2].split()
        tick_count += sum(int(field) for field in fields[11:15])
    return tick_count / os.sysconf("SC_CLK_TCK")


def is_peer_running(directory: Path, process: Process) -> bool:
    """A peer's working directory identifies it, so that a reused pid is never signaled."""
    try:
        return Path(f"/proc/{process['pid']}/cwd").samefile(directory / process["id"])
    except OSError:
        return False


class PeerLauncher:
    """Starts the processes of one peer, and records each in cluster.json at once."""

    def __init__(self, settings: Settings, directory: Path) -> None:
        self.settings = settings
        self.directory = directory
        self.processes: list[Process] = []
        self.children: list[subprocess.Popen[bytes]] = []

    def get_next_port(self) -> int:
        return self.settings.base_port + len(self.processes)

    def launch_process(self, role: str, group: int, program: str, options: list[str]) -> None:
        port = self.get_next_port()
        node_id = f"{role}-{len(self.processes)}"
        node_directory = self.directory / node_id
        node_directory.mkdir()
        arguments = [str(PROGRAM_DIRECTORY / program), "--port", str(port), *options]
        with (self.directory / f"{node_id}.log").open("w") as log:
            child = subprocess.Popen(
                pin_command(arguments, self.settings.server_cpus),
                cwd=node_directory,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        self.children.append(child)
        self.processes.append(Process(id=node_id, role=role, group=group, pid=child.pid, address=f"{HOST}:{port}"))
        manifest = {
            "system": self.settings.system,
            "failureTimeoutMillis": int(self.settings.values.get(f"{self.settings.system}.failure-timeout-millis", 0)),
            "processes": self.processes,
        }
        (self.directory / "cluster.json").write_text(json.dumps(manifest, indent=2))

    def wait_until_listening(self, log_text: str) -> None:
        """Reads the logs, so that a foreign server on the same port is never mistaken for a launched one."""
        for child, process in zip(self.children, self.processes, strict=True):
            log_file = self.directory / f"{process['id']}.log"

            def is_listening(child: subprocess.Popen[bytes] = child, log_file: Path = log_file) -> bool:
                if child.poll() is not None:
                    raise PeerError(f"{log_file.stem} exited at startup:\n{log_file.read_text()[-1500:]}")
                return log_text in log_file.read_text()

            wait_until(f"{process['id']} listens", is_listening)

    def launch_valkey(self) -> None:
        # Snapshots and log rewrites are off, which spares Valkey their forks.
        options = ["--bind", HOST, "--appendonly", "yes", "--appendfsync", "always", "--save", ""]
        options += ["--auto-aof-rewrite-percentage", "0", "--tcp-backlog", "4096"]
        if self.settings.system == "valkey-single":
            self.launch_process("storage", 0, "valkey-server", options + self.settings.get_arguments("options"))
        else:
            options += ["--cluster-enabled", "yes", "--cluster-require-full-coverage", "no"]
            options += ["--cluster-node-timeout", self.settings.get_text("failure-timeout-millis")]
            options += ["--repl-diskless-sync-delay", "0", *self.settings.get_arguments("options")]
            for index in range(GROUP_COUNT * MEMBER_COUNT):
                bus_options = ["--cluster-port", str(self.get_next_port() + VALKEY_BUS_PORT_OFFSET)]
                self.launch_process("storage", index // MEMBER_COUNT, "valkey-server", options + bus_options)
        self.wait_until_listening("Ready to accept connections")

    def launch_mongodb(self) -> None:
        common_options = ["--bind_ip", HOST, "--nounixsocket", "--networkMessageCompressors", "disabled"]
        options = [*common_options, "--dbpath", ".", "--oplogSize", "2048", *self.settings.get_arguments("options")]
        for _ in range(MEMBER_COUNT):
            self.launch_process("coordinator", -1, "mongod", [*options, "--configsvr", "--replSet", "config"])
        config_addresses = ",".join(process["address"] for process in self.processes)
        # A range cannot return to a former owner before that has deleted its copy.
        options += ["--shardsvr", "--setParameter", "orphanCleanupDelaySecs=0"]
        for index in range(GROUP_COUNT * MEMBER_COUNT):
            group = index // MEMBER_COUNT
            self.launch_process("storage", group, "mongod", [*options, "--replSet", f"group-{group}"])
        self.wait_until_listening("Waiting for connections")
        router_options = [*common_options, "--configdb", f"config/{config_addresses}"]
        for _ in range(self.settings.get_number("routers")):
            self.launch_process("router", -1, "mongos", router_options + self.settings.get_arguments("router-options"))


def start_cluster(settings: Settings, directory: Path) -> None:
    """Creates a cluster in a new directory, and returns when it takes writes."""
    if directory.exists():
        raise PeerError(f"directory='{directory}' must not exist")
    if settings.system == "shardgate":
        options = ["--dir", str(directory), "--base-port", str(settings.base_port), *settings.get_arguments("options")]
        # The `plain` measurement sends HINCRBY through valkey-benchmark.
        options.append("--allow-plain-increments")
        run_program([SHARDGATE, "cluster", "up", "--detach", *options], settings.server_cpus)
        return
    directory.mkdir(parents=True)
    launcher = PeerLauncher(settings, directory)
    try:
        if settings.system == "mongodb":
            launcher.launch_mongodb()
        else:
            launcher.launch_valkey()
        if settings.system != "valkey-single":
            run_program([PEER_CLIENT, "--dir", str(directory), "init"], settings.client_cpus)
    except BaseException:
        stop_cluster(directory)
        raise


def is_shardgate(directory: Path) -> bool:
    return (directory / "launch.json").exists()


def find_primary(directory: Path, group: int) -> Process:
    if is_shardgate(directory):
        node_id = json.loads(run_program([SHARDGATE, "status", "--dir", str(directory), "--json"]))["groups"][group][
            "primary"
        ]
    else:
        node_id = run_program([PEER_CLIENT, "--dir", str(directory), "primary", "--group", str(group)]).strip()
    return next(process for process in list_processes(directory) if process["id"] == node_id)


def stop_cluster(directory: Path) -> None:
    """Kills the processes, and keeps their files."""
    if not (directory / "cluster.json").exists():
        return
    if is_shardgate(directory):
        run_program([SHARDGATE, "cluster", "down", "--dir", str(directory)])
        return
    processes = list_processes(directory)
    for process in processes:
        if is_peer_running(directory, process):
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process["pid"], signal.SIGKILL)
    wait_until("the processes exit", lambda: not any(is_peer_running(directory, process) for process in processes))
