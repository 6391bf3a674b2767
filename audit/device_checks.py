"""The promises about cell labels and devices."""

from collections import defaultdict
from itertools import combinations
from math import ceil

from api import Json
from history import (
    CAPPED_DEVICE_COUNT,
    CAPPED_TENANTS,
    History,
    Key,
    Violations,
    get_key,
    get_profile,
    is_finished,
    parse_time,
)

FRACTION_TOLERANCE = 1e-9


def get_device_count(task: Json) -> float:
    return float(sum(task["spec"].get("resources", {}).values()))


def check_requirements(history: History) -> Violations:
    """A task is placed on, and moves to, only cells with every label that it requires."""
    labels = {
        cell["name"]: cell.get("labels", {}) for event in history.events["final_fleet"] for cell in event["cells"]
    }
    for key, revisions in history.revisions.items():
        for task in (task for task in revisions if get_profile(task)):
            for cell in filter(None, (task["cell"], task.get("move", {}).get("targetCell"))):
                if not task["spec"].get("requirements", {}).items() <= labels.get(cell, {}).items():
                    yield f"{key}: revision {task['revision']} uses {cell}, which has the labels {labels.get(cell)}"


def check_device_assignments(history: History) -> Violations:
    """After each commit, a job has as many devices as it asked for. Only fractions of one tenant share a device."""
    holders: dict[Key, Json] = {}
    for commit in history.commits[0]:
        changed = {get_key(task): task for task in commit.get("tasks", []) if "resources" in task["spec"]}
        if not changed:
            continue
        holders = {key: task for key, task in (holders | changed).items() if "deviceIndexes" in task}
        sharers: dict[tuple[str, int], list[Json]] = defaultdict(list)
        for key, task in holders.items():
            if len(set(task["deviceIndexes"])) != ceil(get_device_count(task)):
                yield f"{key} has the devices {task['deviceIndexes']} for {task['spec']['resources']}"
            for index in task["deviceIndexes"] if not is_finished(task) else []:
                sharers[task["cell"], index].append(task)
        for device, tasks in sharers.items():
            total = sum(min(1, get_device_count(task)) for task in tasks)
            if total > 1 + FRACTION_TOLERANCE or len({task["tenant"] for task in tasks}) > 1:
                yield f"commit {commit['sequence']} gives device {device} to {list(map(get_key, tasks))}"


def check_device_use(history: History) -> Violations:
    """By the cells' own events, programs of two tenants never run on one device at once."""
    ends: dict[tuple[Key, str], float] = {
        (get_key(e), e["epoch"]): e["time"] for kind in ("STOPPED", "EXITED") for e in history.list_job_events(kind)
    }
    # A cell logs an exit once it has stored the result, but reports the end of the processes at once.
    for commit in history.commits[0]:
        for task in commit.get("tasks", []):
            if task.get("phase") == "TASK_PHASE_STORING" and (instance := (get_key(task), task["epoch"])) in ends:
                ends[instance] = min(ends[instance], parse_time(commit["time"]))
    uses: dict[tuple[str, int], list[tuple[float, float, Key]]] = defaultdict(list)
    for event in history.list_job_events("STARTED"):
        key = get_key(event)
        tasks = [task for task in history.revisions.get(key, []) if task.get("epoch") == event["epoch"]]
        # A killed agent reports no end.
        end = ends.get((key, event["epoch"])) or event["time"]
        for index in {index for task in tasks if "exec" in task["spec"] for index in task.get("deviceIndexes", [])}:
            uses[event["cell"], index].append((event["time"], end, key))
    for device, intervals in uses.items():
        for (_, end, first), (start, _, second) in combinations(sorted(intervals), 2):
            if start < end and first[0] != second[0]:
                yield f"{second} started on device {device} {end - start:.3f} s before {first} ended"


def check_device_quota(history: History) -> Violations:
    """On one shard, the devices of a tenant's reservations fit its quota. Leases do not count."""
    tasks: dict[int, dict[Key, Json]] = defaultdict(dict)
    for commit in history.commits[0]:
        held = tasks[commit.get("shard", 0)]
        for task in (task for task in commit.get("tasks", []) if task["tenant"] == CAPPED_TENANTS[0]):
            held[get_key(task)] = task
            if "reservation" not in task:
                del held[get_key(task)]
        if (total := sum(map(get_device_count, held.values()))) > CAPPED_DEVICE_COUNT + FRACTION_TOLERANCE:
            yield f"{sorted(held)} hold {total} devices, with a quota of {CAPPED_DEVICE_COUNT}"
