"""The promises about what a decision says, and about when and where a job may start."""

from collections.abc import Iterator
from itertools import pairwise

from api import Json
from history import (
    FINAL_STATES,
    History,
    Key,
    Violations,
    get_key,
    get_number,
    is_finished,
    list_dependencies,
    parse_time,
)


def find_decision_faults(task: Json) -> Iterator[str]:
    """Compares the decision of a revision that made it with the revision's spec and reservation."""
    decision, segments = task["decision"], task.get("reservation", [])
    outcome, reason = decision["outcome"].removeprefix("OUTCOME_"), decision["reason"]
    if reason["code"].startswith("REASON_CODE_INSUFFICIENT_") and not (
        reason.get("resource") and reason.get("requested")
    ):
        yield "names no resource or amount"
    if outcome.startswith("ACCEPTED") and ("changes" in decision) != (outcome == "ACCEPTED_WITH_CHANGES"):
        yield "has changes that contradict its outcome"
    if outcome == "DEFERRED" and "start" not in decision.get("window", {}):
        yield "proposes no window"
    if outcome == "DEFERRED" and decision.get("window", {}).get("reserved") and not (segments or "move" in task):
        yield "has a reserved window without a reservation"
    if outcome == "ACCEPTED" and decision["version"] == "1":
        powers = {segment.get("powerWatts") for segment in segments} - {None}
        if powers != {task["spec"]["powerWatts"]} or any(old["end"] != new["start"] for old, new in pairwise(segments)):
            yield "does not grant the request unchanged"


def check_decision_contents(history: History) -> Violations:
    """A reason has its quantities, a deferral its window, and an acceptance the request's power or its changes."""
    for key, revisions in history.revisions.items():
        deciding = {task["decision"]["version"]: task for task in reversed(revisions)}
        for task in deciding.values():
            for fault in find_decision_faults(task):
                yield f"{key}: a decision {fault}: {task['decision']}"


def check_shard_order(history: History) -> Violations:
    """P5: one shard makes all of a task's revisions, and its time never decreases."""
    owners: dict[Key, int] = {}
    times: dict[int, float] = {}
    for commit in history.commits[0]:
        shard, time = get_number(commit, "shard"), parse_time(commit["time"])
        if time < times.get(shard, 0):
            yield f"commit {commit['sequence']} of shard {shard} has an earlier time than its predecessor"
        times[shard] = time
        for key in map(get_key, commit.get("tasks", [])):
            if owners.setdefault(key, shard) != shard:
                yield f"{key} has revisions on the shards {owners[key]} and {shard}"


def check_starts(history: History) -> Violations:
    """A job first starts under an accepting decision, on a ready cell, and not while admission is paused."""
    commands = {tuple(event["arguments"]): event for event in history.events["command"]}
    pause, resume = commands.get(("cluster", "pause")), commands.get(("cluster", "resume"))
    states: dict[str, str] = {}
    started: set[Key] = set()
    # The cell of each task's reserved window, and that cell's state when the window was first reserved there.
    windows: dict[Key, tuple[str, str]] = {}
    for commit in history.commits[0]:
        states |= {cell["name"]: cell["state"] for cell in commit.get("cells", [])}
        for task in (task for task in commit.get("tasks", []) if "epoch" not in task):
            if "reservation" not in task:
                windows.pop(get_key(task), None)
            elif windows.get(get_key(task), ("", ""))[0] != task["cell"]:
                windows[get_key(task)] = task["cell"], states.get(task["cell"], "CELL_STATE_READY")
        for task in (task for task in commit.get("tasks", []) if "epoch" in task and get_key(task) not in started):
            started.add(get_key(task))
            state, outcome = states.get(task["cell"], "CELL_STATE_READY"), task["decision"]["outcome"]
            is_paused = bool(pause and resume and pause["time"] < parse_time(commit["time"]) < resume["start"])
            # A window that was reserved before the drain of a maintenance stands.
            is_in_maintenance = state == "CELL_STATE_DRAINING" and any(
                event["cell"] == task["cell"] and event["requested"] < parse_time(commit["time"]) < event["end"]
                for event in history.events["maintenance"]
            )
            if is_in_maintenance and windows.get(get_key(task)) == (task["cell"], "CELL_STATE_READY"):
                state = "CELL_STATE_READY"
            if is_paused or state != "CELL_STATE_READY" or not outcome.startswith("OUTCOME_ACCEPTED"):
                yield f"{get_key(task)} started under {outcome}, on a cell in {state}, with is_paused={is_paused}"


def check_dependencies(history: History) -> Violations:
    """P1: a task starts only after its dependencies have succeeded, and is rejected for one only if that did not."""
    states: dict[Key, str] = {}
    for commit in history.commits[0]:
        states |= {get_key(task): task["state"] for task in commit.get("tasks", [])}
        for task in commit.get("tasks", []):
            spec, reason = task["spec"], task["decision"]["reason"]
            dependencies = {name: states.get((task["tenant"], name)) for name in list_dependencies(spec)}
            # A stage that is dispatched behind its dependencies has an epoch, and commits nothing.
            is_held = task.get("dispatch", {}).get("awaitsDependencies") and "checkpoint" not in task
            is_running = "epoch" in task and task["state"] != "TASK_STATE_PENDING" and not is_finished(task)
            has_result = task["state"] == "TASK_STATE_SUCCEEDED" or "checkpoint" in task
            if (has_result or (is_running and not is_held)) and set(dependencies.values()) - {"TASK_STATE_SUCCEEDED"}:
                yield f"{get_key(task)} started with the dependencies {dependencies}"
            has_failed = dependencies.get(reason.get("dependency")) in FINAL_STATES - {"TASK_STATE_SUCCEEDED"}
            if reason["code"] == "REASON_CODE_DEPENDENCY_FAILED" and not has_failed:
                yield f"{get_key(task)} was rejected for {reason.get('dependency')}: {dependencies}"


def check_stage_starts(history: History) -> Violations:
    """By the cells' own events, a job starts only after each of its dependencies has exited with 0."""
    exits: dict[Key, float] = {}
    for event in (event for event in history.list_job_events("EXITED") if not get_number(event, "exitCode")):
        exits.setdefault(get_key(event), event["time"])
    # The simulator misses an exit while it is down. A success has the time of its exit too.
    for key, task in history.final_tasks.items():
        if task["state"] == "TASK_STATE_SUCCEEDED":
            exits.setdefault(key, parse_time(task["finishedAt"]))
    for event in history.list_job_events("STARTED"):
        spec = history.final_tasks.get(get_key(event), {}).get("spec", {})
        for name in list_dependencies(spec):
            if exits.get((event["tenant"], name), float("inf")) > event["time"]:
                yield f"{get_key(event)} started at {event['time']:.3f}, before {name} had exited"


def check_validation(history: History) -> Violations:
    """A malformed request names its field, an impossible one is rejected, and neither an error nor a plan commits."""
    return history.find_failed_probes("validation")
