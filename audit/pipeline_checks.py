"""The promises about pipelines on a busy fleet, and about leases."""

from collections import defaultdict
from itertools import pairwise

from api import Json
from budget_checks import CLOCK_TOLERANCE_SECONDS, get_duration
from history import GRACE_SECONDS, History, Key, Violations, get_key, is_finished, list_dependencies, parse_time
from job_checks import MINORITY_FAULT_NAMES

AWAITING_SECONDS = 3
# The planner's 15% is of the predicted work, which differs from the declared work that this check sums.
BEGUN_WORK_SHARE = 0.2
REJECTION_CODE = "REASON_CODE_PIPELINE_DOES_NOT_FIT"


def list_connected_tasks(group: dict[str, Json], request_id: str) -> list[Json]:
    """Returns the tasks of group, which is keyed by request ID, that dependencies connect with request_id."""
    edges = [{name, other} for name, task in group.items() for other in list_dependencies(task["spec"])]
    connected = {request_id}
    while reached := {name for edge in edges if edge & connected for name in edge} - connected:
        connected |= reached
    return [group[name] for name in sorted(connected & group.keys())]


def compute_work(tasks: list[Json]) -> float:
    return float(sum(task["spec"]["powerWatts"] * get_duration(task["spec"]) for task in tasks))


def check_pipeline_rejections(history: History) -> Violations:
    """A pipeline is rejected whole, and only before 15% of its work has started."""
    groups: dict[Key, dict[str, Json]] = defaultdict(dict)
    for commit in history.commits[0]:
        tasks = [task for task in commit.get("tasks", []) if "group" in task["spec"]]
        for task in tasks:
            groups[task["tenant"], task["spec"]["group"]][task["requestId"]] = task
        for task in (task for task in tasks if task["decision"]["reason"]["code"] == REJECTION_CODE):
            pipeline = list_connected_tasks(groups[task["tenant"], task["spec"]["group"]], task["requestId"])
            started = [member for member in pipeline if "startedAt" in member]
            if compute_work(started) > BEGUN_WORK_SHARE * compute_work(pipeline):
                yield f"{get_key(task)} was rejected with its pipeline after {list(map(get_key, started))} had started"
            for member in (member for member in pipeline if "epoch" not in member and not is_finished(member)):
                later = history.revisions[get_key(member)]
                end = next((revision for revision in later if is_finished(revision) or "epoch" in revision), member)
                if not is_finished(end):
                    yield f"{get_key(member)} was not rejected with {get_key(task)}"


def check_pipeline_waits(history: History) -> Violations:
    """While the servers run, a task waits at most 3 s for the rest of its pipeline, plus 5 s of grace."""
    for key, revisions in history.revisions.items():
        for old, new in pairwise(task["decision"] for task in revisions):
            if old["reason"]["code"] != "REASON_CODE_AWAITING_PIPELINE" or old == new:
                continue
            start, end = parse_time(old["decidedAt"]), parse_time(new["decidedAt"])
            faults = [fault for fault in history.events["fault"] if fault["name"] in MINORITY_FAULT_NAMES]
            has_fault = any(
                fault["start"] < end and start < fault["time"] for fault in faults + history.events["outage"]
            )
            if end - start > AWAITING_SECONDS + GRACE_SECONDS and not has_fault:
                yield f"{key} awaited its pipeline for {end - start:.1f} s"


def check_leases(history: History) -> Violations:
    """A lease replaces the reservation. A job that starts on one is told so, and may be suspended at any time."""
    for key, revisions in history.revisions.items():
        for task in (task for task in revisions if "lease" in task and "reservation" in task):
            yield f"{key}: revision {task['revision']} has both a lease and a reservation"
        first = next((task for task in revisions if "epoch" in task), {})
        if not first.get("leased"):
            continue
        spec, changes = first["spec"], first["decision"].get("changes", [])
        if not any(change["kind"] == "CHANGE_KIND_LEASED_POWER" for change in changes):
            yield f"{key} started on a lease, and its decision has the changes {changes}"
        if spec.get("priority") == "PRIORITY_CRITICAL" or spec.keys() & {"resources", "stopSignal", "forbidSuspension"}:
            yield f"{key} started on a lease with the spec {spec}"


def check_time_limits(history: History) -> Violations:
    """Only its max_duration or its deadline ends a job for its run time, whatever was predicted or lent."""
    starts: dict[Key, float] = {}
    for event in history.list_job_events("STARTED"):
        starts.setdefault(get_key(event), event["time"])
    for key, revisions in history.revisions.items():
        for task in revisions if key in starts and "requeueCount" not in revisions[-1] else []:
            if task["state"] != "TASK_STATE_FAILED" or "did not exit" not in task.get("failure", ""):
                continue
            spec, end = task["spec"], parse_time(task["finishedAt"])
            max_seconds = float(spec.get("maxDuration", "infs").removesuffix("s"))
            if end < min(parse_time(spec["deadline"]), starts[key] + max_seconds) - CLOCK_TOLERANCE_SECONDS:
                yield f"{key} was ended at {task['finishedAt']}, before its deadline and its max_duration"
