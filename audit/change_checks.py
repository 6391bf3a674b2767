"""The promises about updates, requeues, cancellations by a filter, and maintenance windows."""

from collections import Counter
from itertools import pairwise

from api import RETRYABLE_CODES, Json
from budget_checks import CLOCK_TOLERANCE_SECONDS, WATT_TOLERANCE, Meters, list_reservations
from history import SAFETY_POWER_WATTS, History, Violations, get_key, get_number, is_finished, is_requeue, parse_time


def has_changes(task: Json, call: Json) -> bool:
    spec, changes = task["spec"], call["request"]["changes"]
    is_same_deadline = parse_time(spec["deadline"]) == parse_time(changes["deadline"])
    return is_same_deadline and changes.get("priority", spec.get("priority")) == spec.get("priority")


def check_changes(history: History) -> Violations:
    """A call of UpdateTask or RequeueTask takes effect at most once, as the next decision, and only if not refused."""
    for key, revisions in history.revisions.items():
        applied_counts: Counter[int] = Counter()
        for old, new in pairwise(revisions):
            is_requeued = is_requeue(old, new)
            if old["spec"] == new["spec"] and not is_requeued:
                continue
            calls = history.list_calls(key, "RequeueTask" if is_requeued else "UpdateTask")
            causes = [call for call in calls if call["code"] in {"ok", *RETRYABLE_CODES} and has_changes(new, call)]
            if not causes:
                yield f"{key}: no accepted call explains revision {new['revision']}"
            applied_counts.update(map(id, causes[:1]))
            if any(count > 1 for count in applied_counts.values()):
                yield f"{key}: revision {new['revision']} repeats a change"
            if get_number(new["decision"], "version") != get_number(old["decision"], "version") + 1:
                yield f"{key}: the change of revision {new['revision']} is not the next decision"
            has_instance = old["state"] != "TASK_STATE_PENDING"
            if not is_requeued and (is_finished(new) or (has_instance and new["epoch"] != old["epoch"])):
                yield f"{key}: the update of revision {new['revision']} ended the task or its instance"
        for call in history.list_calls(key, "UpdateTask") + history.list_calls(key, "RequeueTask"):
            if call["code"] == "ok" and not any(has_changes(task, call) for task in revisions):
                yield f"{key}: the {call['method']} at {call['start']} was acknowledged, but no revision has it"


def check_group_cancellations(history: History) -> Violations:
    """After CancelTasks returns, no task that it matched starts or succeeds, unless a failed requeue arrives late."""
    for key, revisions in history.revisions.items():
        observations = [observation for observation in history.observations[key] if observation.task]
        if any(call["code"] in RETRYABLE_CODES for call in history.list_calls(key, "RequeueTask")):
            continue
        for call in history.list_group_cancellations(revisions[0]):
            if call["code"] != "ok" or min(observation.end for observation in observations) > call["start"]:
                continue
            last = revisions[-1]
            end = parse_time(last["finishedAt"]) if is_finished(last) else float("inf")
            if end > call["time"] + CLOCK_TOLERANCE_SECONDS:
                yield f"{key} was unfinished after the CancelTasks that returned at {call['time']}"


def check_maintenance(history: History) -> Violations:
    """During a window, its cell has no reserved power and no draw. Afterwards the cell returns to service."""
    meters = Meters(history)
    for window in history.events["maintenance"]:
        cell, start, end = window["cell"], window["start"], window["end"]
        for reading in meters.readings[cell, "power"]:
            is_within = start + CLOCK_TOLERANCE_SECONDS < reading.end and reading.start < end - CLOCK_TOLERANCE_SECONDS
            if is_within and reading.load > SAFETY_POWER_WATTS + WATT_TOLERANCE:
                yield f"{cell}: {reading.load} W at {reading.start:.3f}, in the window from {start:.3f}"
        tasks: dict[tuple[str, str], Json] = {}
        for commit in history.commits[0]:
            if parse_time(commit["time"]) < end:
                tasks |= {get_key(task): task for task in commit.get("tasks", [])}
        for key, task in tasks.items():
            for segment in (
                segment for name, profile in list_reservations(task) if name == cell for segment in profile
            ):
                if (
                    "powerWatts" in segment
                    and parse_time(segment["start"]) < end
                    and start < parse_time(segment["end"])
                ):
                    yield f"{key} has reserved {segment} in the window of {cell}"
    for event in history.events["final_fleet"]:
        for cell in (cell for cell in event["cells"] if cell["state"] != "CELL_STATE_READY"):
            yield f"{cell['name']} is {cell['state']} at the end"
