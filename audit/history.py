"""A recorded run, indexed for the checks."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime
from functools import cache

from api import Json

Key = tuple[str, str]  # tenant and request ID
Violations = Iterator[str]

APPROVAL_THRESHOLD_WATTS = 600
NOMINAL_POWER_WATTS, SAFETY_POWER_WATTS = 2000, 200
# The first has this running power as its own quota, and the second as the policy's default.
CAPPED_TENANTS, CAPPED_POWER_WATTS = ["capped", "capped-by-default"], 900
CAPPED_DEVICE_COUNT = 1.5
ENERGY_TENANT, CAPPED_ENERGY_WATT_HOURS = "capped-energy", 1
COUNT_TENANT, CAPPED_TASK_COUNT = "capped-count", 12
FLOODING_TENANT = "flooding"
REGISTER_TENANT = "register"
# The time within which the ledger must follow a limit, or catch up after an outage.
GRACE_SECONDS = 5
FINAL_STATES = {f"TASK_STATE_{name}" for name in ("SUCCEEDED", "FAILED", "CANCELLED", "REJECTED")}


def is_finished(task: Json) -> bool:
    return task["state"] in FINAL_STATES


def is_requeue(old: Json, new: Json) -> bool:
    """Reports whether the consecutive revisions old and new return a failed or rejected task to the queue."""
    is_counted = get_number(new, "requeueCount") == get_number(old, "requeueCount") + 1
    return is_counted and old["state"] in ("TASK_STATE_FAILED", "TASK_STATE_REJECTED")


@cache
def parse_time(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


def get_key(task: Json) -> Key:
    return task["tenant"], task["requestId"]


def get_number(message: Json, field: str) -> int:
    """Returns an integer field, which the JSON mapping omits if zero and quotes if 64-bit."""
    return int(message.get(field, 0))


def get_profile(task: Json) -> list[Json]:
    """Returns the segments that a job follows on its cell."""
    return list(task.get("lease") or task.get("reservation", []))


def list_dependencies(spec: Json) -> list[str]:
    return [*spec.get("dependsOn", []), *(source["task"] for source in spec.get("inputs", []) if "task" in source)]


def get_platform(cell: str) -> str:
    return cell.rsplit("-", 1)[0]


@dataclass
class Observation:
    """A task as a client saw it between start and end. A watch event has no start; not_found has no task."""

    start: float | None
    end: float
    task: Json | None


class History:
    def __init__(self, events: list[Json]) -> None:
        self.events: dict[str, list[Json]] = defaultdict(list)
        for event in events:
            self.events[event["kind"]].append(event)
        self.final_tasks = {get_key(event["task"]): event["task"] for event in self.events["final_task"]}
        self.calls: dict[Key, list[Json]] = defaultdict(list)
        self.observations: dict[Key, list[Observation]] = defaultdict(list)
        self.commits: dict[int, list[Json]] = defaultdict(list)
        # The revisions of each task, as watcher 0 received them.
        self.revisions: dict[Key, list[Json]] = defaultdict(list)
        for call in self.events["call"]:
            self._index_call(call)
        self._group_cancellations = self.list_method_calls("TaskService/CancelTasks")
        for event in self.events["commit"]:
            self.commits[event["watcher"]].append(event["commit"])
            for task in event["commit"].get("tasks", []):
                self.observations[get_key(task)].append(Observation(None, event["time"], task))
                if event["watcher"] == 0:
                    self.revisions[get_key(task)].append(task)
        for event in self.events["replay"]:
            for task in event["tasks"]:
                self.observations[get_key(task)].append(Observation(None, event["time"], task))
        for key, task in self.final_tasks.items():
            self.observations[key].append(Observation(None, float("inf"), task))

    def _index_call(self, call: Json) -> None:
        if not call["method"].startswith("TaskService/") or "requestId" not in call["request"]:
            return
        key = (call["request"].get("tenant", call["tenant"]), call["request"]["requestId"])
        self.calls[key].append(call)
        if "task" in call["response"] or call["code"] == "not_found":
            self.observations[key].append(Observation(call["start"], call["time"], call["response"].get("task")))

    def list_seen_tasks(self, key: Key) -> list[Json]:
        return [observation.task for observation in self.observations[key] if observation.task]

    def list_calls(self, key: Key, method: str) -> list[Json]:
        return [call for call in self.calls[key] if call["method"] == f"TaskService/{method}"]

    def list_method_calls(self, method: str) -> list[Json]:
        return [call for call in self.events["call"] if call["method"] == method]

    def list_group_cancellations(self, task: Json) -> list[Json]:
        """Returns the calls of CancelTasks whose filter matches task."""
        spec = task["spec"]
        return [
            call
            for call in self._group_cancellations
            if call["tenant"] == task["tenant"]
            and call["request"].get("group") in (None, spec.get("group"))
            and call["request"].get("labels", {}).items() <= spec["labels"].items()
            and task["requestId"].startswith(call["request"].get("requestIdPrefix", ""))
        ]

    def list_job_events(self, kind: str) -> list[Json]:
        """Returns the cells' events of one kind, such as STARTED, each with its "time" in seconds."""
        events = (event for batch in self.events["job_events"] for event in batch["events"])
        matching = (event for event in events if event["kind"] == f"JOB_EVENT_KIND_{kind}")
        return [event | {"time": get_number(event, "timeUnixNanos") / 1e9} for event in matching]

    def list_reported_keys(self, field: str) -> set[Key]:
        """Returns the tasks in one list of the reports of a restore."""
        reports = [report for event in self.events["restore"] for report in event["reports"]]
        return {get_key(name) for report in reports for name in report.get(field, [])}

    def find_failed_probes(self, kind: str) -> Violations:
        for event in self.events[kind]:
            if event["actual"] != event["expected"]:
                yield f"{event['case']}: got {event['actual']}, expected {event['expected']}"

    def is_in_outage(self, time: float) -> bool:
        """Reports whether time is in an outage or its grace period."""
        return any(outage["start"] <= time <= outage["time"] + GRACE_SECONDS for outage in self.events["outage"])

    def find_last_contact(self, cell: str, time: float) -> float:
        """Returns the start of the gap of the cell's ground link that has time, grace period included, or else time."""
        gaps = (gap for gap in self.events["gap"] if get_platform(cell) in gap["platforms"])
        return float(
            min((gap["start"] for gap in gaps if gap["start"] <= time <= gap["end"] + GRACE_SECONDS), default=time)
        )
