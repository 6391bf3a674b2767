"""Audits Umbra's promises from outside: runs clients while nodes fail, records it all, and checks the record."""

import argparse
import json
import random
import sys
import time
from collections import Counter
from pathlib import Path

from api import Client, Recorder
from checks import CHECKS
from cluster import Cluster
from faults import FAULT_NAMES, Injector
from history import History, get_number
from workload import Workload

FINISH_TIMEOUT_SECONDS = 120
PRINTED_VIOLATION_COUNT = 5


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="new directory for the cluster and history.jsonl")
    mode = parser.add_mutually_exclusive_group(required=True)
    mode.add_argument("--binary", type=Path, help="start a cluster with this umbra binary, and inject faults")
    mode.add_argument("--config", type=Path, help="load the empty cluster of this file, and inject no faults")
    mode.add_argument("--check", action="store_true", help="only check the history that directory already has")
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--shards", type=int, default=1)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--faults", nargs="+", choices=FAULT_NAMES, metavar="NAME", help="default: all, shuffled")
    parser.add_argument("--seconds", type=float, default=120, help="duration of the load with --config")
    return parser.parse_args()


def run_with_faults(arguments: argparse.Namespace, recorder: Recorder) -> None:
    flags = ["--servers", arguments.servers, "--shards", arguments.shards]
    flags += ["--platforms", 3 * arguments.shards, "--cells-per-platform", 3]
    cluster = Cluster(arguments.binary.resolve(), arguments.directory.resolve() / "cluster", list(map(str, flags)))
    try:
        client = Client(cluster.config_path, recorder)
        workload, injector = Workload(client, arguments.seed), Injector(cluster, client, arguments.seed)
        workload.start()
        for name in arguments.faults or random.Random(arguments.seed).sample(FAULT_NAMES, len(FAULT_NAMES)):
            time.sleep(3)
            print(time.strftime("%T"), name, flush=True)
            if not injector.play_fault(name):
                break
        workload.stop(FINISH_TIMEOUT_SECONDS)
    finally:
        cluster.stop()


def run_without_faults(arguments: argparse.Namespace, recorder: Recorder) -> None:
    workload = Workload(Client(arguments.config, recorder), arguments.seed)
    workload.start()
    time.sleep(arguments.seconds)
    workload.stop(FINISH_TIMEOUT_SECONDS)


def print_summary(history: History) -> None:
    tasks = history.final_tasks.values()
    print("faults:", len(history.events["fault"]), "commits:", len(history.commits[0]))
    print("calls:", dict(Counter(call["code"] for call in history.events["call"])))
    print("tasks:", dict(Counter(task["state"].removeprefix("TASK_STATE_") for task in tasks)))
    print("jobs:", dict(Counter(task["spec"]["labels"]["job"] for task in tasks)))
    print("moves:", sum(get_number(task, "moveCount") for task in tasks))
    print("resumed exec jobs:", sum("exec" in task["spec"] and get_number(task, "epoch") > 1 for task in tasks))
    print("outputs:", sum(len(event["outputs"]) for event in history.events["results"] if event["is_final"]))


def check_history(path: Path) -> bool:
    with path.open() as file:
        history = History([json.loads(line) for line in file])
    print_summary(history)
    violation_count = 0
    for name, check in CHECKS.items():
        violations = list(dict.fromkeys(check(history)))
        violation_count += len(violations)
        print(f"{name}: {len(violations)} violations", *violations[:PRINTED_VIOLATION_COUNT], sep="\n    ")
    return violation_count == 0


def main() -> int:
    arguments = parse_arguments()
    path = arguments.directory / "history.jsonl"
    if not arguments.check:
        arguments.directory.mkdir(parents=True)
        (run_with_faults if arguments.binary else run_without_faults)(arguments, Recorder(path))
    return 0 if check_history(path) else 1


if __name__ == "__main__":
    sys.exit(main())
