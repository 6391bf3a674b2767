"""Upload and download a file of random bytes with the command line and with Python, alternately, and print the seconds.

    PYTHONPATH=clients/python python3 bench/checkpoints/time_clients.py [--size BYTES]

It takes umbra from PATH, and uses the cluster of $UMBRA_CONFIG.
"""

import argparse
import filecmp
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import umbra


def measure_seconds(action: Callable[..., object], *arguments: object) -> float:
    started_at = time.monotonic()
    action(*arguments)
    return round(time.monotonic() - started_at, 2)


def run_artifact_command(*arguments: object) -> None:
    subprocess.run(["umbra", "artifact", *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--size", type=int, default=1_000_000_000)
    size_bytes, client = parser.parse_args().size, umbra.Client.from_config()
    interfaces: dict[str, tuple[Callable[[Path, str], object], Callable[[str, Path], object]]] = {
        "cli": (
            lambda path, name: run_artifact_command("upload", path, "--name", name),
            lambda name, path: run_artifact_command("download", name, "--output", path),
        ),
        "python": (client.upload, client.download_artifact),
    }
    with tempfile.TemporaryDirectory() as directory:
        source, copy = Path(directory, "source"), Path(directory, "copy")
        source.write_bytes(os.urandom(size_bytes))
        for round_index in range(3):
            for interface, (upload, download) in interfaces.items():
                name = f"{interface}-{round_index}"
                seconds = {"upload": measure_seconds(upload, source, name), "download": measure_seconds(download, name, copy)}
                if not filecmp.cmp(source, copy, shallow=False):
                    raise RuntimeError(f"the download of {name} differs from its upload")
                copy.unlink()
                run_artifact_command("delete", name)
                print(json.dumps({"interface": interface} | seconds), flush=True)


if __name__ == "__main__":
    main()
