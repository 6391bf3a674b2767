"""Starts `umbra dev`, and controls its processes and data directories."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from itertools import pairwise
from pathlib import Path

from api import Json


def wait_until(condition: Callable[[], bool], timeout_seconds: float) -> bool:
    deadline = time.time() + timeout_seconds
    while not condition():
        if time.time() > deadline:
            return False
        time.sleep(0.1)
    return True


def is_running(pid: int) -> bool:
    """Reports whether a process still has a thread that is not a zombie."""
    try:
        return any("State:\tZ" not in path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/status"))
    except OSError:
        return Path(f"/proc/{pid}").exists()


class Cluster:
    """A development cluster. Processes are addressed by their names in cluster.json."""

    def __init__(self, binary: Path, directory: Path, flags: list[str]) -> None:
        self.binary, self.directory = binary, directory
        self.config_path = directory / "cluster.json"
        self._dev = subprocess.Popen(
            [binary, "dev", "--data-dir", directory, *flags], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        self._restarted: list[subprocess.Popen[bytes]] = []
        if not wait_until(self.config_path.exists, 60):
            self._dev.terminate()
            raise TimeoutError(f"umbra dev did not write {self.config_path} within 60 s")
        self.processes: dict[str, Json] = {p["name"]: p for p in json.loads(self.config_path.read_text())["processes"]}
        self.operator_token: str = json.loads(self.config_path.read_text())["operator_token"]
        self.servers = [name for name, process in self.processes.items() if process["role"] == "server"]
        self.agents = [name for name, process in self.processes.items() if process["role"] == "agent"]

    def get_data_directory(self, name: str) -> Path:
        return Path(self.processes[name]["data_dir"])

    def get_flag(self, name: str, flag: str) -> str:
        arguments: list[str] = self.processes[name]["argv"]
        return [value for name, value in pairwise(arguments) if name == flag][-1]

    def send_signal(self, names: list[str], number: signal.Signals) -> None:
        for name in names:
            if pid := self.processes[name]["pid"]:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, number)

    def list_exited(self) -> list[str]:
        return [name for name, process in self.processes.items() if not is_running(process["pid"])]

    def kill_processes(self, names: list[str], number: signal.Signals = signal.SIGKILL) -> None:
        self.send_signal(names, number)
        if not wait_until(lambda: set(names) <= set(self.list_exited()), 60):
            raise TimeoutError(f"{names} did not exit within 60 s of {number.name}")
        for name in names:
            self.processes[name]["pid"] = 0

    def start_processes(self, names: list[str], *flags: str) -> None:
        for name in names:
            command = [*self.processes[name]["argv"], *flags]
            with (self.directory / "logs" / f"{name}.log").open("a") as log:
                self._restarted.append(subprocess.Popen(command, stdout=log, stderr=log))
            self.processes[name]["pid"] = self._restarted[-1].pid

    @contextlib.contextmanager
    def override_flag(self, names: list[str], flag: str, value: str) -> Iterator[None]:
        """Restarts the processes with the flag, and without it after the block."""
        self.kill_processes(names)
        self.start_processes(names, flag, value)
        yield
        self.kill_processes(names)
        self.start_processes(names)

    def add_agent(self, name: str) -> None:
        """Joins and starts the agent of the cell name, with the flags of the first agent."""
        template = self.agents[0]
        self.processes[name] = json.loads(json.dumps(self.processes[template]).replace(template, name)) | {"pid": 0}
        token = self.run_command("cluster", "join-token", "agent", name).stdout
        command = [self.binary, "cluster", "join", "--credentials-dir", self.get_flag(name, "--credentials-dir")]
        subprocess.run(list(map(str, command)), input=token, text=True, check=True, capture_output=True)
        self.agents.append(name)
        self.start_processes([name])

    def save_data(self, name: str) -> None:
        """Copies the data directory of a briefly paused process, for roll_back_data."""
        copy = self.directory / "copies" / name
        shutil.rmtree(copy, ignore_errors=True)
        copy.parent.mkdir(exist_ok=True)
        self.send_signal([name], signal.SIGSTOP)
        # A running job's files may vanish during the copy. A restarted agent discards them anyway.
        subprocess.run(["cp", "-a", self.get_data_directory(name), copy], check=False, stderr=subprocess.DEVNULL)
        self.send_signal([name], signal.SIGCONT)

    def wipe_data(self, name: str, pattern: str = "*") -> None:
        command = ["rm", "-rf", *map(str, self.get_data_directory(name).glob(pattern))]
        # The jobs of a killed agent may still be exiting, and so writing.
        wait_until(lambda: subprocess.run(command, check=False).returncode == 0, 5)

    def roll_back_data(self, name: str, pattern: str = "*") -> None:
        """Replaces the paths that match pattern by those that save_data copied."""
        self.wipe_data(name, pattern)
        copy = self.directory / "copies" / name
        for path in list(copy.glob(pattern)):
            path.rename(self.get_data_directory(name) / path.relative_to(copy))

    def run_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        command = [str(self.binary), *arguments, "--config", str(self.config_path)]
        environment = os.environ | {"UMBRA_TOKEN": self.operator_token}
        return subprocess.run(command, capture_output=True, text=True, check=False, timeout=120, env=environment)

    def stop(self) -> None:
        self.kill_processes(list(self.processes))
        self._dev.terminate()
        for process in [self._dev, *self._restarted]:
            process.wait()
