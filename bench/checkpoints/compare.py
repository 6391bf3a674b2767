"""Save two versions of each state with Umbra, rsync, restic and borg, and print one JSON line for each save.

    unshare --net python3 bench/checkpoints/compare.py [--size BYTES] [--states NAME...] [--systems NAME...]

It needs root, NumPy and scikit-learn, and takes umbra, ip, rsync, restic, borg and GDAL's programs from PATH.
Umbra's bytes are all loopback traffic during `umbra job checkpoint`, for one copy. A backup tool's are the growth of its repository.
"""

import argparse
import json
import os
import re
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import TypeVar

from states import GENERATORS

# The runner writes the job's files, and passes the flags of each checkpoint through a FIFO.
JOB_SCRIPT = "mkfifo response request; while read flags < request; do umbra job checkpoint $flags; echo $? > response; done"
# Umbra trusts a file's change time only if it is at least 1.1 s old.
SETTLE_SECONDS = 1.2
# Each of the two remote copies crosses loopback twice, because the simulator proxies transfers.
LOOPBACK_CROSSINGS = 4

Result = dict[str, float]
Save = Callable[[], Result]
Value = TypeVar("Value")


def run_command(*arguments: object, **environment: object) -> str:
    variables = os.environ | {name: str(value) for name, value in environment.items()}
    return subprocess.check_output(list(map(str, arguments)), text=True, env=variables)


def wait_until(get_value: Callable[[], Value | None], timeout_seconds: float = 120) -> Value:
    deadline = time.monotonic() + timeout_seconds
    while not (value := get_value()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{get_value.__qualname__} has no value after timeout_seconds={timeout_seconds}")
        time.sleep(0.05)
    return value


def read_counter(path: str, name: str) -> int:
    return int(re.findall(rf"{name}:\s*(\d+)", Path(path).read_text())[0])


def read_cpu_seconds(pid: int) -> float:
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13])) / os.sysconf("SC_CLK_TCK")


def measure_growth(read_counters: Callable[[], Result], action: Callable[[], object]) -> Result:
    before = read_counters() | {"seconds": time.monotonic()}
    action()
    after = {"seconds": time.monotonic()} | read_counters()
    return {name: after[name] - before[name] for name in before}


def sum_file_sizes(directory: Path) -> int:
    return sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())


def measure_backup(repository: Path, *arguments: object, **environment: object) -> Result:
    return measure_growth(lambda: {"bytes": sum_file_sizes(repository), "cpu_seconds": sum(os.times()[2:4])}, lambda: run_command(*arguments, **environment))


def prepare_rsync(source: Path, target: Path, *flags: str) -> Save:
    def save_state() -> Result:
        outputs: list[str] = []
        command = ["rsync", "-a", "--delete", "--no-whole-file", "--fsync", "--compress", "--compress-choice=zstd", "--stats", "--no-human-readable", *flags]
        result = measure_growth(lambda: {"cpu_seconds": sum(os.times()[2:4])}, lambda: outputs.append(run_command(*command, f"{source}/", target)))
        return result | {"bytes": sum(map(int, re.findall(r"Total bytes (?:sent|received): (\d+)", outputs[0])))}

    return save_state


def prepare_restic(source: Path, target: Path) -> Save:
    environment = {"RESTIC_PASSWORD": "benchmark", "RESTIC_REPOSITORY": target / "repository", "RESTIC_CACHE_DIR": target / "cache"}
    run_command("restic", "init", **environment)
    return lambda: measure_backup(target / "repository", "restic", "backup", "--quiet", source, **environment)


def prepare_borg(source: Path, target: Path) -> Save:
    repository, environment = target / "repository", {"BORG_PASSPHRASE": "benchmark", "BORG_BASE_DIR": target}
    run_command("borg", "init", "--encryption=repokey", repository, **environment)
    return lambda: measure_backup(repository, "borg", "create", "--compression=zstd,1", f"{repository}::{time.time_ns()}", source, **environment)


PEERS: dict[str, Callable[[Path, Path], Save]] = {
    "rsync": prepare_rsync, "rsync-4k": lambda source, target: prepare_rsync(source, target, "--block-size=4096"),
    "restic": prepare_restic, "borg": prepare_borg,
}


@contextmanager
def start_umbra(directory: Path, backplane: str, state_bytes: int) -> Iterator[tuple[Path, Callable[[str], Result]]]:
    """Run one job on three platforms of one cell. Yield its state directory, and a function that checkpoints it with the given flags."""
    config_path = directory / "cluster.json"
    command = ["umbra", "dev", "--data-dir", str(directory), "--platforms", "3", "--cells-per-platform", "1", "--backplane", backplane]
    with subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL) as cluster:
        try:
            wait_until(config_path.exists)
            run_command("umbra", "task", "submit", "--power", "120W", "--duration", "2h", "--deadline", "6h", "--state", state_bytes,
                        "--platform", "p0", "--", "sh", "-c", JOB_SCRIPT, UMBRA_CONFIG=config_path)
            agents = {process["name"]: process for process in json.loads(config_path.read_text())["processes"] if process["role"] == "agent"}
            request = wait_until(lambda: next(Path(agents["p0-c0"]["data_dir"]).rglob("request"), None))

            def read_counters() -> Result:
                pids = [agent["pid"] for agent in agents.values()]
                return {
                    "bytes": read_counter("/proc/net/dev", "lo") // LOOPBACK_CROSSINGS, "cpu_seconds": sum(map(read_cpu_seconds, pids)) / len(pids),
                    "read_bytes": sum(read_counter(f"/proc/{pid}/io", "rchar") for pid in pids),
                }

            def request_checkpoint(flags: str) -> None:
                request.write_text(flags + "\n")
                if (exit_code := request.with_name("response").read_text().strip()) != "0":
                    raise RuntimeError(f"`umbra job checkpoint {flags}` exited with {exit_code!r}, expected 0")

            yield request.parent, lambda flags: measure_growth(read_counters, lambda: request_checkpoint(flags))
        finally:
            cluster.terminate()


def measure_state(state_name: str, directory: Path, arguments: argparse.Namespace) -> None:
    with ExitStack() as stack:
        source, saves = directory / "state", {}
        if "umbra" in arguments.systems:
            job_directory, checkpoint_job = stack.enter_context(start_umbra(directory / "umbra", arguments.backplane, 2 * arguments.size + 10**9))
            source, saves["umbra"] = job_directory / "state", lambda: checkpoint_job("")
        source.mkdir()
        for name in PEERS.keys() & arguments.systems:
            (directory / name).mkdir()
            saves[name] = PEERS[name](source, directory / name)
        update_state = GENERATORS[state_name](source, arguments.size)
        for phase in ("first", "update"):
            changed_bytes = sum_file_sizes(source) if phase == "first" else update_state()
            run_command("sync", *source.iterdir())
            time.sleep(SETTLE_SECONDS)
            if phase == "update" and "umbra" in saves and state_name == "shards":
                saves = {"umbra-point": lambda: checkpoint_job("--local")} | saves
            for name, save_state in saves.items():
                result = save_state()
                result["bytes_per_changed_byte"] = result["bytes"] / changed_bytes
                labels = {"state": state_name, "phase": phase, "system": name, "changed_bytes": changed_bytes}
                print(json.dumps(labels | {key: round(value, 3) for key, value in result.items()}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--size", type=int, default=2_000_000_000, help="bytes of each generated state, a multiple of 4,000,000")
    parser.add_argument("--states", nargs="+", choices=GENERATORS, default=list(GENERATORS))
    parser.add_argument("--systems", nargs="+", choices=["umbra", *PEERS], default=["umbra", *PEERS])
    parser.add_argument("--backplane", default="1Gb/s")
    arguments = parser.parse_args()
    if (interfaces := [name for _, name in socket.if_nameindex()]) != ["lo"]:
        sys.exit(f"network interfaces are {interfaces}, expected ['lo']: run under `unshare --net`")
    run_command("ip", "link", "set", "lo", "up")
    for state_name in arguments.states:
        with tempfile.TemporaryDirectory() as directory:
            measure_state(state_name, Path(directory), arguments)


if __name__ == "__main__":
    main()
