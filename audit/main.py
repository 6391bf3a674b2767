"""Audits Umbra's promises from outside: runs clients while nodes fail, records it all, and checks the record."""

import argparse
import contextlib
import fileinput
import itertools
import json
import random
import sys
import time
from collections import Counter
from pathlib import Path

from api import CallError, Client, Recorder
from checks import CHECKS
from cluster import Cluster
from disturbances import Disturber, list_fault_names
from faults import CELL_FAULT_NAMES
from gaps import GapInjector, equip_fleet
from grpc_api import GrpcClient
from history import History, get_number
from restore import RESTORE_CHECK_NAMES, play_restore
from restore_checks import LOADED_RESTORE_CHECK_NAMES, remove_lost_results
from schedules import ScheduledWorkload

FAULT_NAMES = list_fault_names(GapInjector)
FINISH_TIMEOUT_SECONDS = 120
PRINTED_VIOLATION_COUNT = 5


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="new directory for the cluster and history.jsonl")
    mode = parser.add_mutually_exclusive_group(required=True)
    mode.add_argument("--binary", type=Path, help="start a cluster with this umbra binary, and inject faults")
    mode.add_argument("--config", type=Path, help="load the empty cluster of this file, and stop no process")
    mode.add_argument("--check", action="store_true", help="only check the history that directory already has")
    parser.add_argument("--relay", type=Path, default=Path("relay"), help="the program that relay/main.go builds")
    parser.add_argument("--large", action="store_true", help="640 cells on orbits, in 40 processes")
    parser.add_argument("--restore", action="store_true", help="restore a backup, in place of the faults")
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--shards", type=int, default=1)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--faults", nargs="+", choices=FAULT_NAMES, metavar="NAME", help="default: all, shuffled")
    parser.add_argument("--seconds", type=float, default=120, help="duration of the load with --config")
    return parser.parse_args()


def create_workload(arguments: argparse.Namespace, config_path: Path, recorder: Recorder) -> ScheduledWorkload:
    grpc_client = GrpcClient(arguments.relay.resolve(), config_path, recorder)
    return ScheduledWorkload(Client(config_path, recorder), grpc_client, arguments.seed)


def run_with_faults(arguments: argparse.Namespace, recorder: Recorder) -> None:
    flags = ["--servers", arguments.servers, "--shards", arguments.shards]
    fault_names = random.Random(arguments.seed).sample(FAULT_NAMES, len(FAULT_NAMES))
    if arguments.large:
        flags += ["--platforms", 40, "--cells-per-platform", 16, "--cells-per-process", 16]
        flags += ["--orbits", "--time-scale", 20]
        fault_names = [name for name in fault_names if name not in CELL_FAULT_NAMES and not name.startswith("gap")]
    else:
        flags += ["--platforms", 3 * arguments.shards, "--cells-per-platform", 3]
        flags += ["--agent-flag=--stand-in-gpus=2", "--agent-flag=--device-power=5W"]
    cluster = Cluster(arguments.binary.resolve(), arguments.directory.resolve() / "cluster", list(map(str, flags)))
    try:
        if not arguments.large and not arguments.restore:
            equip_fleet(cluster)
        workload = create_workload(arguments, cluster.config_path, recorder)
        injector = GapInjector(cluster, workload, arguments.seed)
        if arguments.restore:
            return play_restore(injector)
        workload.start_webhook()
        workload.start()
        for name in arguments.faults or fault_names:
            time.sleep(3)
            print(time.strftime("%T"), name, flush=True)
            if not injector.play_fault(name):
                break
        workload.stop(FINISH_TIMEOUT_SECONDS)
        workload.wait_for_deliveries()
    finally:
        cluster.stop()


def run_with_disturbances(arguments: argparse.Namespace, recorder: Recorder) -> None:
    workload = create_workload(arguments, arguments.config, recorder)
    disturber, deadline = Disturber(workload, arguments.seed), time.time() + arguments.seconds
    workload.start()
    for name in itertools.cycle(list_fault_names(Disturber)):
        time.sleep(5)
        if time.time() > deadline:
            break
        print(time.strftime("%T"), name, flush=True)
        with contextlib.suppress(CallError):  # The record has the error, and the checks judge it.
            getattr(disturber, f"inject_{name}")()
    workload.stop(FINISH_TIMEOUT_SECONDS)


def print_summary(history: History) -> None:
    tasks = history.final_tasks.values()
    print("faults:", len(history.events["fault"]), "commits:", len(history.commits[0]))
    print("calls:", dict(Counter(call["code"] for call in history.events["call"])))
    print("transports:", dict(Counter(call["transport"] for call in history.events["call"])))
    print("meter samples:", sum(len(event["samples"]) for event in history.events["meters"]))
    print("tasks:", dict(Counter(task["state"].removeprefix("TASK_STATE_") for task in tasks)))
    print("jobs:", dict(Counter(task["spec"]["labels"]["job"] for task in tasks)))
    print("scheduled runs:", [get_number(event["schedule"], "runCount") for event in history.events["schedule"]])
    print("webhook deliveries:", len(history.events["delivery"]))
    print("moves:", sum(get_number(task, "moveCount") for task in tasks))
    print("resumed exec jobs:", sum("exec" in task["spec"] and get_number(task, "epoch") > 1 for task in tasks))
    print("outputs:", sum(len(event["outputs"]) for event in history.events["results"] if event["is_final"]))


def check_history(directory: Path, check_names: list[str]) -> bool:
    with fileinput.input([directory / "history.jsonl", *directory.glob("outages.jsonl")]) as lines:
        history = History([json.loads(line) for line in lines])
    print_summary(history)
    if history.events["restore"]:
        history, check_names = remove_lost_results(history), LOADED_RESTORE_CHECK_NAMES
    violation_count = 0
    for name in check_names:
        violations = list(dict.fromkeys(CHECKS[name](history)))
        violation_count += len(violations)
        print(f"{name}: {len(violations)} violations", *violations[:PRINTED_VIOLATION_COUNT], sep="\n    ")
    return violation_count == 0


def main() -> int:
    arguments = parse_arguments()
    path = arguments.directory / "history.jsonl"
    if not arguments.check:
        arguments.directory.mkdir(parents=True)
        (run_with_faults if arguments.binary else run_with_disturbances)(arguments, Recorder(path))
    return 0 if check_history(arguments.directory, RESTORE_CHECK_NAMES if arguments.restore else list(CHECKS)) else 1


if __name__ == "__main__":
    sys.exit(main())
