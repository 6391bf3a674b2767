"""The promises about a restore or a forced recovery under load, which lose the ledger's last changes."""

from collections.abc import Iterator

from api import Json
from history import History, Key, Violations, get_number, is_finished

# The other checks need revisions without gaps.
LOADED_RESTORE_CHECK_NAMES = """restores output_durability job_results metered_loads suspensions limit_cuts
    cell_capacity accounting errors recovery""".split()  # noqa: SIM905


def find_lost_keys(history: History) -> set[Key]:
    """Returns the tasks that a restore may forget: those first seen between the start and the time of its event."""
    return {
        key
        for restore in history.events["restore"]
        for key, observations in history.observations.items()
        if restore["start"] < min((seen.end for seen in observations if seen.task), default=0) < restore["time"]
    }


def remove_lost_results(history: History) -> History:
    """Returns the history without the outputs that were read of forgotten tasks before the restore."""
    (restore,), lost_keys = history.events["restore"], find_lost_keys(history)
    events = [event for kind, events in history.events.items() if kind != "results" for event in events]
    events += [e for e in history.events["results"] if e["start"] > restore["time"] or tuple(e["key"]) not in lost_keys]
    return History(events)


def find_regressions(task: Json, final: Json) -> Iterator[str]:
    """Compares a revision from before a restore with the last one."""
    if get_number(final, "revision") < get_number(task, "revision"):
        yield f"ends at revision {final['revision']}, after {task['revision']} was seen"
    old_count, count = (get_number(view.get("checkpoint", {}), "outputCount") for view in (task, final))
    if count < old_count:
        yield f"is {final['state']} with {count} outputs, after {old_count} had committed"
    has_succeeded_again = final["state"] == "TASK_STATE_SUCCEEDED" and final["revision"] != task["revision"]
    if has_succeeded_again and get_number(final, "epoch") < get_number(task, "epoch"):
        yield f"succeeded in epoch {final['epoch']}, after epoch {task['epoch']}"


def check_restores(history: History) -> Violations:
    """A restore keeps every earlier task with its outputs, reuses no version, and reports what it forgets."""
    lost_keys = find_lost_keys(history)
    for key in history.list_reported_keys("lostCheckpoints"):
        yield f"{key} lost its checkpoint, although no cell lost its disk"
    for key in history.list_reported_keys("unknownTasks") - lost_keys:
        if history.list_seen_tasks(key):
            yield f"{key} is reported as unknown, but precedes the backup"
    for restore in history.events["restore"]:
        for key, observations in history.observations.items():
            seen = [(observation.end, observation.task) for observation in observations if observation.task]
            if not (final := history.final_tasks.get(key)):
                if any(not restore["start"] < end < restore["time"] for end, _ in seen):
                    yield f"{key} was seen outside the lost interval, and is missing"
                continue
            is_canary = final["spec"]["labels"]["job"] not in ("filler", "exceed")
            if not is_finished(final) or (final["state"] != "TASK_STATE_SUCCEEDED" and is_canary):
                yield f"{key} is {final['state']}: {final.get('failure') or final['decision']['reason']}"
            for end, task in seen:
                if end < restore["time"] and key not in lost_keys:
                    yield from (f"{key} {regression}" for regression in find_regressions(task, final))
                is_settled = end < restore["start"] and task["state"] in (
                    "TASK_STATE_SUCCEEDED",
                    "TASK_STATE_CANCELLED",
                )
                if is_settled and (task["revision"], task["state"]) != (final["revision"], final["state"]):
                    yield f"{key} had finished at revision {task['revision']}, and has changed"
