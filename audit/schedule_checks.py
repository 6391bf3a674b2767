"""The promises about schedules and webhooks."""

from collections import Counter, defaultdict
from itertools import pairwise

from api import Json
from budget_checks import CLOCK_TOLERANCE_SECONDS
from history import History, Key, Violations, get_key, get_number, is_finished, parse_time


def list_runs(history: History, event: Json) -> dict[str, list[Json]]:
    """Returns the final tasks of a recorded schedule, by the ID of their run."""
    runs: dict[str, list[Json]] = defaultdict(list)
    for task in history.final_tasks.values():
        labels = task["spec"]["labels"]
        if (task["tenant"], labels.get("schedule")) == (event["tenant"], event["schedule"]["name"]):
            runs[labels["run"]].append(task)
    return runs


def check_schedule_runs(history: History) -> Violations:
    """A schedule catches up and counts each run once. A run has each task once, all from one definition and start."""
    recorded_names = {event["schedule"]["name"] for event in history.events["schedule"]}
    for call in history.list_method_calls("ScheduleService/CreateSchedule"):
        if (name := call["request"]["schedule"]["name"]) not in recorded_names:
            yield f"the final state of the schedule {name} was not recorded"
    for event in history.events["schedule"]:
        schedule, runs = event["schedule"], list_runs(history, event)
        run_count = get_number(schedule, "runCount")
        if not event["min_run_count"] <= run_count == len(runs) or get_number(schedule, "skippedCount"):
            yield f"{len(runs)} runs have tasks, and at least {event['min_run_count']} were due: {schedule}"
        for run_id, tasks in runs.items():
            request_ids = sorted(task["requestId"] for task in tasks)
            if request_ids != sorted(f"{run_id}-{task_id}" for task_id in event["task_ids"]):
                yield f"the run {run_id} has the tasks {request_ids}"
            if len({(task["spec"]["powerWatts"], task["spec"]["deadline"]) for task in tasks}) > 1:
                yield f"the tasks of the run {run_id} differ in their power or deadline"


def check_interval_occurrences(history: History) -> Violations:
    """Each interval from a schedule's creation has exactly one run, which is not submitted before its time."""
    for event in (event for event in history.events["schedule"] if "interval" in event):
        interval, (creation_start, creation_end), times = event["interval"], event["creation"], []
        for run_id, tasks in list_runs(history, event).items():
            times.append(parse_time(run_id.rsplit("-", 1)[1]))
            for task in tasks:
                decided_at = history.revisions[get_key(task)][0]["decision"]["decidedAt"]
                if parse_time(decided_at) < times[-1] - CLOCK_TOLERANCE_SECONDS:
                    yield f"{get_key(task)} was submitted at {decided_at}, before its occurrence"
        # Occurrences fall on whole seconds.
        if times and not creation_start - 1 < min(times) - interval <= creation_end:
            yield f"a schedule that was created at {creation_start:.3f} first occurred at {min(times)}"
        for old, new in pairwise(sorted(times)):
            if new - old != interval:
                yield f"the occurrence at {new} follows that at {old}, expected an interval of {interval} s"


def check_artifact_occurrences(history: History) -> Violations:
    """Each new artifact with a trigger's labels has exactly one run, and no other artifact has any."""
    for event in (event for event in history.events["schedule"] if "artifacts" in event):
        counts = Counter(tasks[0]["spec"]["labels"].get("artifact") for tasks in list_runs(history, event).values())
        for name in counts.keys() | set(event["artifacts"]):
            if counts[name] != (expected_count := int(name in event["artifacts"])):
                yield f"the artifact {name} has {counts[name]} runs, expected {expected_count}"


def check_webhooks(history: History) -> Violations:
    """A webhook gets each final revision of its tasks at least once, always under one ID, and nothing else."""
    for webhook in history.events["webhook"]:
        expected = {
            (key, task["revision"], task["state"])
            for key, revisions in history.revisions.items()
            for task in revisions
            if is_finished(task)
            and key[0] == webhook["tenant"]
            and webhook["labels"].items() <= task["spec"]["labels"].items()
        }
        ids: dict[tuple[Key, str, str], set[str]] = defaultdict(set)
        for event in history.events["delivery"]:
            task = event["task"]
            ids[get_key(task), task["revision"], task["state"]].add(event["id"])
        for end in sorted(expected ^ ids.keys()):
            yield f"{end} was {'not' if end in expected else 'wrongly'} delivered"
        if not len(ids) == sum(map(len, ids.values())) == len({event["id"] for event in history.events["delivery"]}):
            yield "an event has several values of webhook-id, or shares one"
