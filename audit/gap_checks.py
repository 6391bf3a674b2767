"""The promises about work out of contact."""

from collections.abc import Iterator
from itertools import pairwise

from api import Json
from history import GRACE_SECONDS, History, Key, Violations, get_key, get_number, get_platform, parse_time
from job_checks import compute_digest, get_checkpoint_version, get_final_outputs

# A report or a schedule that is on its way when a gap begins may take this long.
DELIVERY_SECONDS = 1.5
# An agent creates an instance shortly before its reservation begins.
START_LEAD_SECONDS = 0.2


def list_committed_tasks(history: History) -> Iterator[tuple[float, Json]]:
    for commit in history.commits[0]:
        for task in commit.get("tasks", []):
            yield parse_time(commit["time"]), task


def is_on_platforms(task: Json, gap: Json) -> bool:
    return get_platform(task.get("cell", "")) in gap["platforms"]


def check_gap_commits(history: History) -> Violations:
    """P3: nothing commits on board. A job gets no checkpoint and no success while its platform is out of contact."""
    times = {(get_key(task), task["revision"]): time for time, task in list_committed_tasks(history)}
    for key, revisions in history.revisions.items():
        for old, new in pairwise(revisions):
            if get_checkpoint_version(old) == get_checkpoint_version(new) and new["state"] != "TASK_STATE_SUCCEEDED":
                continue
            time = times[key, new["revision"]]
            for gap in history.events["gap"]:
                if is_on_platforms(old, gap) and gap["start"] + DELIVERY_SECONDS < time < gap["end"]:
                    yield f"{key}: revision {new['revision']} commits {time - gap['start']:.1f} s into a gap"


def check_earliest_starts(history: History) -> Violations:
    """No instance starts on its cell before its task's earliest start, not even on spare power in a gap."""
    for event in history.list_job_events("STARTED"):
        spec = history.final_tasks.get(get_key(event), {}).get("spec", {})
        if "earliestStart" in spec and event["time"] < parse_time(spec["earliestStart"]) - START_LEAD_SECONDS:
            yield f"{get_key(event)} started at {event['time']:.3f}, before {spec['earliestStart']}"


def check_dispatch(history: History) -> Violations:
    """A window that is reserved in a planned gap gets its epoch before the gap, and its job starts on time."""
    starts = {(get_key(event), event["epoch"]): event["time"] for event in history.list_job_events("STARTED")}
    for gap in (gap for gap in history.events["gap"] if gap["is_planned"] and gap.get("is_undisturbed")):
        tasks = {get_key(task): task for time, task in list_committed_tasks(history) if time < gap["start"]}
        late_keys = {
            get_key(task)
            for time, task in list_committed_tasks(history)
            if gap["start"] - DELIVERY_SECONDS < time < gap["start"]
        }
        for key, task in tasks.items():
            powered = [segment for segment in task.get("reservation", []) if "powerWatts" in segment]
            # A task with devices needs contact to start.
            if key in late_keys or not powered or not is_on_platforms(task, gap) or "resources" in task["spec"]:
                continue
            start = parse_time(powered[0]["start"])
            is_in_gap = gap["start"] < start < gap["end"] - GRACE_SECONDS
            if is_in_gap and starts.get((key, task.get("epoch")), float("inf")) > start + GRACE_SECONDS:
                yield f"{key}: epoch {task.get('epoch')} did not start in its window from {powered[0]['start']}"


def check_gap_restarts(history: History) -> Violations:
    """A planned gap by itself restarts no job, and every job of a gap's cohort finishes soon after the contact."""
    for gap in history.events["gap"]:
        if not gap["has_finished"]:
            yield f"a task of the cohort of {gap['keys'][0]} had not finished at {gap['time']}"
        for time, task in list_committed_tasks(history) if gap.get("is_undisturbed") else []:
            decision = task["decision"]
            is_restart = decision["reason"]["code"] in ("REASON_CODE_CELL_LOST", "REASON_CODE_INSTANCE_RESTARTED")
            if (
                is_restart
                and "failedAttempts" not in task
                and gap["start"] < parse_time(decision["decidedAt"]) == time < gap["time"]
            ):
                yield f"{get_key(task)} restarted at {decision['decidedAt']}: {decision['reason']}"


def check_gap_results(history: History) -> Violations:
    """A job that exits with 0 in a gap, by its deadline, succeeds without running again, unless it is cancelled."""
    starts: dict[Key, float] = {get_key(event): event["time"] for event in history.list_job_events("STARTED")}
    for event in (event for event in history.list_job_events("EXITED") if not get_number(event, "exitCode")):
        key = get_key(event)
        for gap in (gap for gap in history.events["gap"] if gap.get("keeps_jobs") and is_on_platforms(event, gap)):
            revisions = [task for task in history.revisions[key] if task.get("epoch") == event["epoch"]]
            deadline = min((parse_time(task["spec"]["deadline"]) for task in revisions), default=0)
            if not gap["start"] < event["time"] < min(gap["end"], deadline):
                continue
            # The known issue power-loss-while-storing-result.
            if any(
                kill["start"] - DELIVERY_SECONDS < event["time"] < kill["time"] for kill in history.events["agent_kill"]
            ):
                continue
            states = {task["state"] for task in history.revisions[key]}
            if "TASK_STATE_CANCELLED" in states:
                continue
            if "TASK_STATE_SUCCEEDED" not in states or starts.get(key, 0) > event["time"]:
                yield f"{key}: the result of epoch {event['epoch']} from {event['time']:.3f} was discarded"


def check_local_points(history: History) -> Violations:
    """What `job checkpoint --local` has saved survives a restart of the agent, and commits unchanged."""
    final_outputs = get_final_outputs(history)
    keys = {tuple(key) for gap in history.events["gap"] if gap.get("keeps_jobs") for key in gap["keys"]}
    for event in history.events["results"]:
        key = tuple(event["key"])
        if key not in keys or history.final_tasks[key]["state"] != "TASK_STATE_SUCCEEDED":
            continue
        for _, name, digest in (line.split() for line in event["log"].split("\n")[:-1] if line.startswith("saved ")):
            if compute_digest(final_outputs[key].get(name, "")) != digest:
                yield f"{key}: the saved output {name} was lost or changed"
