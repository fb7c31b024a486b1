#!/usr/bin/env python3
"""Removes each safety rule in mutants/*.toml from a temporary copy of the checkout, and runs tests on it.

Each TOML table is one mutant. Its `edits` name a class as <module>.<simple class name>. Its optional `tests` list
test classes in the same way, of which one must fail. Without `tests`, the simulator must catch the mutant.

Prints one Markdown table row for each mutant, and exits with 1 if a mutant is not caught.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parent.parent
# A mutant that only changes the outcome of a known bug's test is not caught.
EXPECTED_FAILURE_TAG = "expected-failure"
SCRIPTED_TESTS = [
    "FailoverRuleTest",
    "MoveRuleTest",
    "HandoffTest",
    "RaceTest",
    "ForcedRecoveryTest",
    "MoveFaultMatrixTest",
]


class ToolError(Exception):
    """The tool cannot determine whether a mutant is caught."""


@dataclass(frozen=True)
class Edit:
    """Replaces the only occurrence of `old` in the main source file of `class_name`; white space is ignored."""

    class_name: str
    old: str
    new: str


@dataclass(frozen=True)
class Mutant:
    name: str
    rule: str
    edits: list[Edit]
    tests: list[str]


def load_mutants() -> list[Mutant]:
    return [
        Mutant(name, table["rule"], [Edit(**edit) for edit in table["edits"]], table.get("tests", []))
        for path in sorted(ROOT_DIRECTORY.glob("tools/mutants/*.toml"))
        for name, table in tomllib.loads(path.read_text()).items()
    ]


def compute_mutated_sources(checkout: Path, mutant: Mutant) -> dict[Path, str]:
    sources: dict[Path, str] = {}
    for edit in mutant.edits:
        module, class_name = edit.class_name.split(".")
        paths = list(checkout.glob(f"{module}/src/main/java/**/{class_name}.java"))
        if len(paths) != 1:
            raise ToolError(f"{mutant.name}: class_name={edit.class_name} matches {len(paths)} files, expected 1")
        source = sources.get(paths[0]) or paths[0].read_text()
        pattern = r"\s*".join(re.escape(token) for token in re.findall(r"\w+|\S", edit.old))
        matches = list(re.finditer(pattern, source))
        if len(matches) != 1:
            raise ToolError(f"{mutant.name}: {edit.class_name} has {len(matches)} matches of {edit.old!r}, expected 1")
        sources[paths[0]] = source[: matches[0].start()] + edit.new + source[matches[0].end() :]
    return sources


def run_jdk_command(checkout: Path, command: list[str]) -> subprocess.CompletedProcess[str]:
    script = 'source bin/lib/jdk.sh && select_jdk javac && PATH=$JAVA_HOME/bin:$PATH exec "$@"'
    return subprocess.run(
        ["bash", "-c", script, "bash", *command],
        cwd=checkout,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        check=False,
    )


def run_build_command(checkout: Path, command: list[str]) -> None:
    result = run_jdk_command(checkout, command)
    if result.returncode != 0:
        raise ToolError(f"{command[0]} failed:\n{result.stdout}")


def build_checkout(checkout: Path) -> str:
    """Returns the class path of the simulator's tests."""
    options = ["--batch-mode", "--quiet", "-Dquick", "-Dsimulate", "--projects=simulator", "--also-make"]
    run_build_command(checkout, ["mvn", *options, "test-compile"])
    target = checkout / "simulator/target"
    return f"{target}/classes:{target}/test-classes:{(target / 'classpath.txt').read_text()}"


def compile_mutant(checkout: Path, class_path: str, mutant: Mutant) -> str:
    """Returns a class path on which the mutated classes precede the original ones."""
    output_directory = checkout.parent / "mutants" / mutant.name
    output_directory.mkdir(parents=True)
    for path, source in compute_mutated_sources(checkout, mutant).items():
        (output_directory / path.name).write_text(source)
    source_paths = [str(path) for path in output_directory.iterdir()]
    run_build_command(checkout, ["javac", "-proc:none", "-cp", class_path, "-d", str(output_directory), *source_paths])
    return f"{output_directory}:{class_path}"


def run_java(checkout: Path, class_path: str, arguments: list[str]) -> subprocess.CompletedProcess[str]:
    return run_jdk_command(checkout, ["java", "-XX:+UseParallelGC", "-cp", class_path, *arguments])


def find_failing_seed(checkout: Path, class_path: str, arguments: argparse.Namespace) -> str | None:
    """Returns the lowest failing seed that was run, and the violated invariant."""
    options = [f"--count={arguments.seeds}", f"--threads={arguments.threads}", "--max-failures=1"]
    result = run_java(checkout, class_path, ["io.shardgate.simulator.SimulateCommand", *options])
    if result.returncode == 0:
        return None
    failures = re.findall(r"^seed (\d+) failed at \S+ s: ([\w.]+)", result.stdout, re.MULTILINE)
    if not failures:
        raise ToolError(f"the simulator did not finish:\n{result.stdout}")
    seed, invariant = min(failures, key=lambda failure: int(failure[0]))
    return f"seed {seed}: {invariant}"


def find_failing_test(checkout: Path, class_path: str, class_names: list[str]) -> str | None:
    """Runs the simulator's tests with the simple names `class_names` until one fails."""
    options = ["--select-package=io.shardgate.simulator", f"--include-classname=.*[.]({'|'.join(class_names)})"]
    options += [f"--exclude-tag={EXPECTED_FAILURE_TAG}", "--fail-fast", "--fail-if-no-tests", "--details=summary"]
    result = run_java(checkout, class_path, ["org.junit.platform.console.ConsoleLauncher", "execute", *options])
    if result.returncode == 0:
        return None
    failure = re.search(r"className = 'io\.shardgate\.[\w.]+\.(\w+)', methodName = '(\w+)'", result.stdout)
    if failure is None:
        raise ToolError(f"{class_names} did not finish:\n{result.stdout}")
    return f"`{failure[1]}.{failure[2]}`"


def find_failure(checkout: Path, class_path: str, arguments: argparse.Namespace) -> str | None:
    return find_failing_seed(checkout, class_path, arguments) or find_failing_test(checkout, class_path, SCRIPTED_TESTS)


def find_failing_maven_test(checkout: Path, tests: list[str]) -> str | None:
    """Builds `checkout`, and runs the test classes in `tests` until one fails."""
    modules = ",".join(sorted({test.split(".")[0] for test in tests}))
    class_names = ",".join(sorted({test.split(".")[1] for test in tests}))
    options = ["--batch-mode", "--quiet", "-Dquick", "-Dsurefire.skipAfterFailureCount=1", f"-Dtest={class_names}"]
    options.append(f"-DexcludedGroups={EXPECTED_FAILURE_TAG}")
    result = run_jdk_command(checkout, ["mvn", *options, f"--projects={modules}", "--also-make", "test"])
    if result.returncode == 0:
        return None
    failure = re.search(r"(\w+Test\.\w+).* <<< (?:FAILURE|ERROR)!$", result.stdout, re.MULTILINE)
    if failure is None:
        raise ToolError(f"{class_names} did not finish:\n{result.stdout}")
    return f"`{failure[1]}`"


def find_mutant_failure(checkout: Path, class_path: str, mutant: Mutant, arguments: argparse.Namespace) -> str | None:
    if not mutant.tests:
        return find_failure(checkout, compile_mutant(checkout, class_path, mutant), arguments)
    if all(test.startswith("simulator.") for test in mutant.tests):
        class_names = [test.split(".")[1] for test in mutant.tests]
        return find_failing_test(checkout, compile_mutant(checkout, class_path, mutant), class_names)
    with tempfile.TemporaryDirectory(dir=checkout.parent) as directory:
        mutated_checkout = shutil.copytree(checkout, Path(directory) / "checkout")
        for path, source in compute_mutated_sources(mutated_checkout, mutant).items():
            path.write_text(source)
        return find_failing_maven_test(mutated_checkout, mutant.tests)


def run_mutants(checkout: Path, mutants: list[Mutant], arguments: argparse.Namespace) -> bool:
    """Returns whether every mutant is caught."""
    class_path = build_checkout(checkout)
    tests = [test for mutant in mutants for test in mutant.tests]
    if tests and (failure := find_failing_maven_test(checkout, tests)):
        raise ToolError(f"the unmodified code fails: {failure}")
    if not all(mutant.tests for mutant in mutants) and (failure := find_failure(checkout, class_path, arguments)):
        raise ToolError(f"the unmodified code fails: {failure}")
    print("| Mutant | Removed rule | Caught by |\n|---|---|---|", flush=True)
    is_every_mutant_caught = True
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = [executor.submit(find_mutant_failure, checkout, class_path, mutant, arguments) for mutant in mutants]
        for mutant, result in zip(mutants, results, strict=True):
            try:
                failure = result.result()
            except ToolError as error:
                print(f"mutate.py: {mutant.name}: {error}", file=sys.stderr)
                failure = None
            is_every_mutant_caught &= failure is not None
            print(f"| {mutant.name} | {mutant.rule} | {failure or 'NOT CAUGHT'} |", flush=True)
    return is_every_mutant_caught


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the mutants to run (default: all)")
    parser.add_argument("--seeds", type=int, default=1000, help="seeds before the scripted tests (default: 1000)")
    parser.add_argument("--threads", type=int, default=os.cpu_count(), help="simulator threads (default: all cores)")
    parser.add_argument("--jobs", type=int, default=1, help="mutants that run at once (default: 1)")
    parser.add_argument("--check", action="store_true", help="only check that each edit still matches the code")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    mutants = [mutant for mutant in load_mutants() if not arguments.names or mutant.name in arguments.names]
    if unknown_names := set(arguments.names) - {mutant.name for mutant in mutants}:
        raise ToolError(f"tools/mutants has no mutants named {sorted(unknown_names)}")
    for mutant in mutants:
        compute_mutated_sources(ROOT_DIRECTORY, mutant)
    if arguments.check:
        return 0
    with tempfile.TemporaryDirectory(prefix="shardgate-mutants-") as directory:
        checkout = Path(directory) / "checkout"
        shutil.copytree(ROOT_DIRECTORY, checkout, ignore=shutil.ignore_patterns(".git", "target", "dist"))
        return 0 if run_mutants(checkout, mutants, arguments) else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except ToolError as error:
        sys.exit(f"mutate.py: {error}")
