"""Shows that each check can fail: a small valid history passes, and each mutation of it is found."""

import itertools
import json
import unittest
from typing import Any

from api import Json
from checks import CHECKS
from history import (
    CAPPED_POWER_WATTS,
    CAPPED_TASK_COUNT,
    CAPPED_TENANTS,
    COUNT_TENANT,
    ENERGY_TENANT,
    FLOODING_TENANT,
    REGISTER_TENANT,
    History,
)
from job_checks import compute_digest
from pipeline_checks import REJECTION_CODE

Events = dict[str, Json]
KEY = ["example", "chain-1"]
ORIGIN = 1_798_761_600.0  # 2027-01-01T00:00:00Z
DELETE = object()
# The check that reads each kind of probe.
PROBE_CHECKS = {"access": "access", "validation": "validation", "stale_cell": "stale_telemetry"}
PROBE_CHECKS |= {"delayed_write": "operator_writes", "python_watch": "watches"}


def format_time(second: int) -> str:
    return f"2027-01-01T00:00:{second:02}Z"


def build_job_event(kind: str, time: int = (int(ORIGIN) + 2) * 10**9) -> Json:
    instance = {"tenant": KEY[0], "requestId": KEY[1], "epoch": "1", "cell": "p0-c0"}
    return instance | {"kind": f"JOB_EVENT_KIND_{kind}", "timeUnixNanos": str(time)}


def build_events() -> Events:
    """Returns, by name, the events of a task that is approved, commits two outputs and succeeds."""
    spec = {"powerWatts": 700, "deadline": format_time(50), "stateBytes": "9"}
    spec["labels"] = {"job": "chain", "step_count": "2"}
    spec |= {"platforms": ["p0"], "earliestStart": format_time(1), "duration": "1s"}
    spec["exec"] = {"env": {"STEP_COUNT": "2"}}
    decisions = [
        {"version": str(version), "outcome": outcome, "decidedAt": format_time(version), "reason": {"code": "CODE"}}
        for version, outcome in ((1, "OUTCOME_NEEDS_APPROVAL"), (2, "OUTCOME_ACCEPTED"))
    ]
    pending = {
        "tenant": KEY[0],
        "requestId": KEY[1],
        "spec": spec,
        "revision": "1",
        "state": "TASK_STATE_PENDING",
        "decision": decisions[0],
    }
    started = pending | {"decision": decisions[1], "epoch": "1", "cell": "p0-c0", "startedAt": format_time(2)}
    segment = {"start": format_time(2), "end": format_time(9), "powerWatts": 700, "heatWatts": 700}
    running = started | {"revision": "2", "state": "TASK_STATE_RUNNING", "reservation": [segment]}
    checkpoint = {"epoch": "1", "sequence": "1", "outputCount": "2", "holders": ["p0-c0", "p0-c1", "p1-c0"]}
    finished = started | {
        "revision": "3",
        "state": "TASK_STATE_SUCCEEDED",
        "checkpoint": checkpoint,
        "finishedAt": format_time(3),
    }
    cell = {"name": "p0-c0", "platform": "p0", "powerLimitWatts": 2000, "heatLimitWatts": 1900}
    cell |= {"safetyPowerWatts": 200, "safetyHeatWatts": 200, "reservedPowerWatts": 200, "reservedHeatWatts": 200}
    cell["state"] = "CELL_STATE_READY"
    cell["timeline"] = [
        {"start": format_time(second), "powerLimitWatts": watts, "heatLimitWatts": 1900}
        for second, watts in ((0, 2000), (8, 1000))
    ]
    first = json.dumps({"index": 0, "epoch": 1, "previous": "none", "before": "a", "after": "b"})
    second = json.dumps({"index": 1, "epoch": 1, "previous": compute_digest(first), "before": "b", "after": "c"})

    def build_call(time: int, method: str, request: Json, response: Json) -> Json:
        times = {"start": ORIGIN + time, "time": ORIGIN + time + 0.1}
        request = {"requestId": KEY[1], **request}
        return {
            "kind": "call",
            "tenant": KEY[0],
            "method": method,
            "request": request,
            "code": "ok",
            "message": "",
            "response": response,
            **times,
        }

    def build_commit(time: int, task: Json) -> Json:
        commit = {"sequence": time, "time": format_time(time), "tasks": [task], "cells": [cell]}
        return {"kind": "commit", "time": ORIGIN + time + 0.1, "watcher": 0, "commit": commit}

    def build_sample(second: int, limit_watts: int, load_watts: int) -> Json:
        sample = {"cell": "p0-c0", "timeUnixNanos": (int(ORIGIN) + second) * 10**9, "heatLimitMilliwatts": 1_900_000}
        return sample | {"powerLimitMilliwatts": limit_watts * 1000, "powerMilliwatts": load_watts * 1000}

    def build_write(time: int, value: int) -> Json:
        return build_call(
            time, "TenantService/SetQuota", {"tenant": REGISTER_TENANT, "quota": {"liveTasks": value}}, {}
        )

    samples = [build_sample(*values) for values in ((0, 2000, 1500), (10, 1000, 1500), (14, 1000, 900), (30, 1000, 0))]
    forecast = {"start": ORIGIN + 8, "end": ORIGIN + 8, "platforms": ["p0"], "factor": 0.5}
    window = {"cell": "p0-c0", "requested": ORIGIN, "start": ORIGIN + 40, "end": ORIGIN + 45}
    events = {
        "replay": {"kind": "replay", "time": ORIGIN + 9, "tasks": [running]},
        "maintenance": {"kind": "maintenance", **window},
        "cancellation": build_call(3, "TaskService/CancelTasks", {"requestIdPrefix": "chain-"}, {}),
        "meters": {"kind": "meters", "samples": samples},
        "forecast": {"kind": "forecast", **forecast},
        "old_write": build_write(1, 1),
        "new_write": build_write(2, 2),
        "read": build_call(3, "TenantService/GetTenant", {}, {"quota": {"liveTasks": "2"}}),
        "attempt": {"kind": "last_attempt", "key": KEY, "code": "ok"},
        "full_cut": {"kind": "full_cut", "start": 10, "time": 20},
        "selective": {
            "kind": "selective_watch",
            "tenant": KEY[0],
            "requestIds": [KEY[1]],
            "responses": [{"sequences": ["1"]}, {"sequences": ["2"], "commits": [build_commit(2, running)["commit"]]}],
        },
        **{kind: {"kind": kind, "case": "", "actual": "ok", "expected": "ok"} for kind in PROBE_CHECKS},
        "jobs": {"kind": "job_events", "events": [build_job_event("STARTED"), build_job_event("EXITED")]},
        "breaks": {"kind": "sensor_breaks", "start": ORIGIN, "time": ORIGIN + 9},
        "submit": build_call(1, "TaskService/SubmitTask", {"spec": spec}, {"task": pending}),
        "approve": build_call(2, "TaskService/ApproveTask", {"approved": True}, {"task": running}),
        "get": build_call(4, "TaskService/GetTask", {}, {"task": finished}),
        "cells": build_call(20, "FleetService/ListCells", {}, {"cells": [cell | {"powerLimitWatts": 1000}]}),
        "pending": build_commit(1, pending),
        "running": build_commit(2, running),
        "finished": build_commit(3, finished),
        "listing": {"kind": "listing", "start": ORIGIN + 5, "listed": [[*KEY, 3]]},
        "limit": {"kind": "limit", "start": ORIGIN + 10, "platforms": ["p0"], "factor": 0.5},
        "fault": {
            "kind": "fault",
            "name": "kill_servers",
            "start": ORIGIN,
            "time": ORIGIN + 9,
            "is_recovered": True,
            "exited": [],
        },
        "command": {
            "kind": "command",
            "arguments": ["cluster", "resume"],
            "start": ORIGIN + 1,
            "exit_code": 0,
            "stderr": "",
        },
        "pause": {"kind": "command", "arguments": ["cluster", "pause"], "time": ORIGIN, "exit_code": 0},
        "early": {
            "kind": "results",
            "key": KEY,
            "is_final": False,
            "outputs": {"0": first},
            "log": f"committed 1 {compute_digest(second)}\n",
        },
        "results": {
            "kind": "results",
            "key": KEY,
            "is_final": True,
            "outputs": {"0": first, "1": second},
            "log": "ran 14\nran 21\n",
        },
        "final": {"kind": "final_task", "task": finished, "decisions": decisions},
        "fleet": {"kind": "final_fleet", "cells": [cell], "usage": [{"tenant": KEY[0], "succeededTasks": "1"}]},
    }
    copied: Events = json.loads(json.dumps(events))  # No two events share a value.
    return copied


def set_value(events: Events, path: str, value: Any) -> None:
    """Sets or deletes the value at a dotted path."""
    *parents, last = path.split(".")
    node: Any = events
    for name in parents:
        node = node[int(name) if isinstance(node, list) else name]
    if value is DELETE:
        del node[last]
    else:
        node[last] = value


def find_violations(check_name: str, events: Events) -> list[str]:
    return list(CHECKS[check_name](History(list(events.values()))))


WRONG_LINK = json.dumps({"index": 1, "epoch": 1, "previous": "other", "before": "b", "after": "c"})
CAPPED_TASK = {
    "tenant": CAPPED_TENANTS[0],
    "requestId": "large",
    "move": {"reservation": [{}]},
    "state": "TASK_STATE_MOVING",
    "spec": {"powerWatts": CAPPED_POWER_WATTS + 1, "duration": "4s"},
}
COUNTED_TASKS = [CAPPED_TASK | {"tenant": COUNT_TENANT, "requestId": str(n)} for n in range(CAPPED_TASK_COUNT + 1)]
WINDOW_SEGMENT = {"start": format_time(44), "end": format_time(46), "powerWatts": 700}
LEASE_SEGMENT = {"start": format_time(2), "end": format_time(9), "powerWatts": CAPPED_POWER_WATTS + 1}
RESTORE = {"kind": "restore", "start": ORIGIN + 20, "time": ORIGIN + 25, "reports": []}
UNBACKED_DEFERRAL = {
    "version": "1",
    "outcome": "OUTCOME_DEFERRED",
    "reason": {"code": ""},
    "window": {"start": "", "reserved": True},
}
MUTATIONS: list[tuple[str, str, Any]] = [
    ("agreement", "replay.tasks.0.spec.deadline", format_time(40)),
    ("changes", "running.commit.tasks.0.spec.deadline", format_time(40)),
    ("group_cancellations", "finished.commit.tasks.0.finishedAt", format_time(4)),
    ("group_cancellations", "finished.commit.tasks.0.state", "TASK_STATE_RUNNING"),
    ("maintenance", "maintenance.start", ORIGIN + 29),
    ("maintenance", "finished.commit.tasks.0.reservation", [WINDOW_SEGMENT]),
    ("maintenance", "fleet.cells.0.state", "CELL_STATE_DRAINING"),
    ("restores", "restore", RESTORE | {"reports": [{"lostCheckpoints": [{"tenant": KEY[0], "requestId": KEY[1]}]}]}),
    ("dependencies", "running.commit.tasks.0.spec.dependsOn", ["other"]),
    ("dependencies", "running.commit.tasks.0.spec.inputs", [{"task": "other"}]),
    ("dependencies", "pending.commit.tasks.0.decision.reason.code", "REASON_CODE_DEPENDENCY_FAILED"),
    ("job_results", "final.task.spec.labels.results", "0123456789abcdef"),
    ("decisions", "final.decisions.1.version", "3"),
    ("decisions", "final.decisions.0.reason", {}),
    ("decisions", "submit.response.task.decision.outcome", "OUTCOME_ACCEPTED"),
    ("durability", "final", DELETE),
    ("agreement", "approve.response.task.cell", "p1-c0"),
    ("agreement", "get.response.task.spec.exec.env.STEP_COUNT", "3"),
    ("agreement", "get.response.task.startedAt", format_time(1)),
    ("agreement", "get.response.task.state", "TASK_STATE_FAILED"),
    ("real_time_order", "get.response.task.revision", "2"),
    ("listings", "listing.listed", []),
    ("listings", "listing.listed", [[*KEY, 2]]),
    ("listings", "listing.listed", [[*KEY, 3], [*KEY, 3]]),
    ("idempotency", "submit.code", "already_exists"),
    ("errors", "submit.code", "failed_precondition"),
    ("idempotency", "submit.request.spec.labels", {"job": "other"}),
    ("watches", "running", DELETE),
    ("watches", "finished", DELETE),
    ("idempotency", "get.response.task.requestId", "other"),
    ("watcher_agreement", "finished.commit.sequence", 1),
    ("selective_watches", "selective.responses.1.commits", DELETE),
    ("selective_watches", "selective.responses.1.sequences", ["3"]),
    ("selective_watches", "selective.requestIds", ["other"]),
    ("operator_writes", "read.response.quota.liveTasks", "1"),
    ("overload", "submit.code", "resource_exhausted"),
    *((name, f"{kind}.actual", "other") for kind, name in PROBE_CHECKS.items()),
    ("decision_contents", "running.commit.tasks.0.decision.reason.code", "REASON_CODE_INSUFFICIENT_HEAT"),
    ("decision_contents", "running.commit.tasks.0.decision.outcome", "OUTCOME_ACCEPTED_WITH_CHANGES"),
    ("decision_contents", "pending.commit.tasks.0.decision.outcome", "OUTCOME_DEFERRED"),
    ("decision_contents", "pending.commit.tasks.0.decision.outcome", "OUTCOME_ACCEPTED"),
    ("decision_contents", "pending.commit.tasks.0.decision", UNBACKED_DEFERRAL),
    ("restarts", "final.decisions.1.reason.code", "REASON_CODE_CELL_LOST"),
    ("shard_order", "finished.commit.shard", 1),
    ("shard_order", "finished.commit.time", format_time(1)),
    ("starts", "running.commit.cells.0.state", "CELL_STATE_DRAINING"),
    ("starts", "running.commit.tasks.0.decision.outcome", "OUTCOME_DEFERRED"),
    ("starts", "command.start", ORIGIN + 3),
    ("cell_capacity", "cells.response.cells.0.reservedStorageBytes", "1"),
    ("cell_capacity", "cells.response.cells.0.jobCount", 513),
    ("instances", "jobs.events.0.cell", "p1-c0"),
    ("instances", "jobs.events", [build_job_event("STARTED")]),
    ("instances", "jobs.events", [build_job_event(kind, time) for kind in ("STARTED", "EXITED") for time in (1, 2)]),
    ("quotas", "running.commit.tasks", [CAPPED_TASK | {"tenant": ENERGY_TENANT}]),
    ("quotas", "running.commit.tasks", COUNTED_TASKS),
    ("lifecycle", "running.commit.tasks.0.state", "TASK_STATE_FAILED"),
    ("lifecycle", "finished.commit.tasks.0.reservation", [WINDOW_SEGMENT]),
    ("lifecycle", "approve.method", "TaskService/CancelTask"),
    ("approvals", "approve", DELETE),
    ("approvals", "approve.request.approved", False),
    ("committed_budgets", "running.commit.cells.0.timeline.0.powerLimitWatts", 899),
    ("committed_budgets", "running.commit.cells.0.timeline.1.powerLimitWatts", 899),
    ("committed_budgets", "running.commit.tasks.0.reservation.0.heatWatts", 1701),
    ("limit_cuts", "cells.response.cells.0.reservedPowerWatts", 1001),
    ("limit_cuts", "meters.samples.2.heatLimitMilliwatts", 1000),
    ("limit_cuts", "cells.response.cells.0.powerLimitWatts", 1001),
    ("limit_cuts", "limit.factor", 0.09),
    ("forecasts", "forecast.factor", 0.49),
    ("forecasts", "forecast.platforms", ["p1"]),
    ("metered_loads", "meters.samples.2.powerMilliwatts", 1_001_000),
    ("metered_loads", "meters.samples.2.heatMilliwatts", 1_901_000),
    ("metered_loads", "meters", DELETE),
    ("quotas", "running.commit.tasks", [CAPPED_TASK]),
    ("quotas", "running.commit.tasks", [CAPPED_TASK | {"move": {}, "lease": [LEASE_SEGMENT]}]),
    ("grants", "running.commit.tasks.0.cell", "p1-c0"),
    ("grants", "running.commit.tasks.0.reservation.0.powerWatts", 699),
    ("grants", "running.commit.tasks.0.reservation.0.powerWatts", 701),
    ("grants", "finished.commit.tasks.0.startedAt", format_time(0)),
    ("recovery_points", "finished.commit.tasks.0.recoveryPoints", [{"epoch": "1", "sequence": "1"}]),
    ("recovery_points", "finished.commit.tasks.0.recoveryPoints", [{"epoch": "2", "sequence": "2"}]),
    ("recovery_points", "running.commit.tasks.0.checkpoint", {"outputCount": "1"}),
    ("resume_points", "running.commit.tasks.0.recoveryPoints", [{"epoch": "1", "sequence": "1"}]),
    ("epochs", "finished.commit.tasks.0.epoch", "0"),
    ("epochs", "running.commit.tasks.0.epoch", "0"),
    ("epochs", "finished.commit.tasks.0.checkpoint.holders", ["p0-c0", "p1-c0"]),
    ("epochs", "finished.commit.tasks.0.checkpoint.holders", ["p0-c0", "p0-c1", "p0-c2"]),
    ("output_durability", "early.outputs.0", "other"),
    ("output_durability", "early.log", "committed 1 other\n"),
    ("output_durability", "final.task.checkpoint.outputCount", "3"),
    ("job_results", "results.outputs.0", DELETE),
    ("job_results", "results.outputs.1", DELETE),
    ("job_results", "results.outputs.1", WRONG_LINK),
    ("job_results", "final.task.spec.labels", {"job": "fold", "input": "digest"}),
    ("job_limits", "final.task.spec.labels.limit", "state_bytes"),
    ("suspensions", "results.log", "ran 16\n"),
    ("deadlines", "final.task.spec.deadline", format_time(1)),
    ("completion", "final.task.state", "TASK_STATE_REJECTED"),
    ("accounting", "fleet.cells.0.reservedPowerWatts", 201),
    ("accounting", "fleet.usage.0.succeededTasks", "2"),
    ("errors", "get.code", "internal"),
    ("errors", "command.exit_code", 1),
    ("recovery", "fault.is_recovered", False),
    ("recovery", "fault.exited", ["server-0"]),
    ("recovery", "attempt.code", "unavailable"),
    ("recovery", "fleet", DELETE),
]


def format_nanos(second: float) -> str:
    return str(int((ORIGIN + second) * 1e9))


def build_gap_events() -> Events:
    """Returns a variant whose task is dispatched at 2 s, runs from 10 s to 15 s in a gap, and succeeds at 31 s."""
    events = build_events()
    gap = {"start": ORIGIN + 5, "end": ORIGIN + 30, "time": ORIGIN + 40, "platforms": ["p0"], "keys": [KEY]}
    facts = dict.fromkeys(["is_planned", "is_undisturbed", "keeps_jobs", "has_finished"], True)
    events["gap"] = {"kind": "gap", **gap, **facts}
    segment = {"start": format_time(10), "end": format_time(16), "powerWatts": 700}
    set_value(events, "running.commit.tasks.0.reservation", [segment])
    set_value(events, "finished.commit.time", format_time(31))
    set_value(events, "jobs.events.0.timeUnixNanos", format_nanos(10))
    set_value(events, "jobs.events.1.timeUnixNanos", format_nanos(15))
    set_value(events, "results.log", f"saved 0 {compute_digest(events['results']['outputs']['0'])}\n")
    return events


RESTART = {"decidedAt": format_time(31), "reason": {"code": "REASON_CODE_CELL_LOST"}}
GAP_MUTATIONS: list[tuple[str, str, Any]] = [
    ("gap_commits", "finished.commit.time", format_time(20)),
    ("earliest_starts", "final.task.spec.earliestStart", format_time(11)),
    ("dispatch", "jobs.events.0.timeUnixNanos", format_nanos(16)),
    ("dispatch", "running.commit.tasks.0.epoch", DELETE),
    ("gap_restarts", "gap.has_finished", False),
    ("gap_restarts", "finished.commit.tasks.0.decision", RESTART),
    ("gap_results", "finished.commit.tasks.0.state", "TASK_STATE_REJECTED"),
    ("gap_results", "jobs.events.0.timeUnixNanos", format_nanos(31)),
    ("stage_starts", "final.task.spec.dependsOn", [KEY[1]]),
    ("stage_starts", "final.task.spec.dependsOn", ["other"]),
    ("local_points", "results.outputs.0", "other"),
]


def build_device_events() -> Events:
    """Returns a variant whose task has device 0 from 2 s to 5 s, and a task of another tenant device 1 from 4 s."""
    events = build_events()
    task = events["running"]["commit"]["tasks"][0]
    task["spec"] |= {"resources": {"gpu": 0.5}, "requirements": {"parity": "0"}}
    task["deviceIndexes"] = [0]
    other = json.loads(json.dumps(task)) | {"tenant": CAPPED_TENANTS[0], "deviceIndexes": [1]}
    events["running"]["commit"]["tasks"].append(other)
    set_value(events, "fleet.cells.0.labels", {"parity": "0"})
    set_value(events, "jobs.events.0.timeUnixNanos", format_nanos(2))
    set_value(events, "jobs.events.1.timeUnixNanos", format_nanos(5))
    events["jobs"]["events"].append(build_job_event("STARTED", int(format_nanos(4))) | {"tenant": other["tenant"]})
    return events


DEVICE_MUTATIONS: list[tuple[str, str, Any]] = [
    ("requirements", "fleet.cells.0.labels.parity", "1"),
    ("requirements", "running.commit.tasks.0.move", {"targetCell": "p1-c0"}),
    ("device_assignments", "running.commit.tasks.1.deviceIndexes", [0]),
    ("device_assignments", "running.commit.tasks.1.deviceIndexes", [1, 2]),
    ("device_use", "running.commit.tasks.1.deviceIndexes", [0]),
    ("device_quota", "running.commit.tasks.1.spec.resources.gpu", 2),
]


def build_pipeline_events() -> Events:
    """Returns a variant whose task awaits its consumer, and is rejected with it at 2 s."""
    events = build_events()
    del events["finished"], events["fault"]
    first = events["pending"]["commit"]["tasks"][0]
    first["spec"]["group"], first["decision"]["reason"]["code"] = "group", "REASON_CODE_AWAITING_PIPELINE"
    decision = {"decidedAt": format_time(2), "reason": {"code": REJECTION_CODE}}
    rejected = first | {"revision": "2", "state": "TASK_STATE_REJECTED", "decision": decision}
    consumer = rejected | {"requestId": "consumer", "spec": first["spec"] | {"dependsOn": [KEY[1]]}}
    events["running"]["commit"]["tasks"] = json.loads(json.dumps([rejected, consumer]))
    return events


PIPELINE_MUTATIONS: list[tuple[str, str, Any]] = [
    ("pipeline_rejections", "running.commit.tasks.0.startedAt", format_time(1)),
    ("pipeline_rejections", "running.commit.tasks.1.state", "TASK_STATE_PENDING"),
    ("pipeline_waits", "running.commit.tasks.0.decision.decidedAt", format_time(10)),
]


def build_lease_events() -> Events:
    """Returns a variant whose job starts on a lease, and runs until its deadline."""
    events = build_events()
    task = events["running"]["commit"]["tasks"][0]
    task |= {"leased": True, "lease": task.pop("reservation")}
    task["decision"]["changes"] = [{"kind": "CHANGE_KIND_LEASED_POWER"}]
    failure = {"state": "TASK_STATE_FAILED", "failure": "job did not exit", "finishedAt": format_time(50)}
    events["finished"]["commit"]["tasks"][0] |= failure
    return events


LEASE_MUTATIONS: list[tuple[str, str, Any]] = [
    ("leases", "running.commit.tasks.0.reservation", [WINDOW_SEGMENT]),
    ("leases", "running.commit.tasks.0.decision.changes", DELETE),
    ("leases", "running.commit.tasks.0.spec.forbidSuspension", True),
    ("grants", "running.commit.tasks.0.lease.0.powerWatts", 701),
    ("time_limits", "finished.commit.tasks.0.finishedAt", format_time(46)),
]


def build_handoff_events() -> Events:
    """Returns a variant whose job also starts on its partner, under the epoch that its dispatch has granted."""
    events = build_events()
    set_value(events, "running.commit.tasks.0.dispatch", {"handoffEpoch": "3", "partnerCell": "p0-c1"})
    events["jobs"]["events"].append(build_job_event("STARTED") | {"epoch": "3", "cell": "p0-c1"})
    return events


HANDOFF_MUTATIONS: list[tuple[str, str, Any]] = [
    ("instances", "jobs.events.2.cell", "p0-c0"),
    ("instances", "jobs.events.2.epoch", "2"),
]


def build_maintenance_events() -> Events:
    """Returns a variant whose window is reserved at 1 s, and starts at 2 s in the drain for a maintenance."""
    events = build_events()
    events["pending"]["commit"]["tasks"][0] |= {"cell": "p0-c0", "reservation": [WINDOW_SEGMENT]}
    set_value(events, "running.commit.cells.0.state", "CELL_STATE_DRAINING")
    return events


MAINTENANCE_MUTATIONS: list[tuple[str, str, Any]] = [
    ("starts", "pending.commit.cells.0.state", "CELL_STATE_DRAINING"),
    ("starts", "pending.commit.tasks.0.cell", "p0-c1"),
    ("starts", "maintenance.requested", ORIGIN + 3),
    ("starts", "maintenance.end", ORIGIN + 1),
]


def build_overrun_events() -> Events:
    """Returns a variant whose program has a deadline in an unplanned gap, and has not exited by then."""
    events = build_gap_events()
    set_value(events, "gap.is_planned", False)
    set_value(events, "final.task.spec.labels.role", "punctual")
    events["final"]["task"] |= {"state": "TASK_STATE_FAILED", "failure": "job did not exit"}
    return events


OVERRUN_MUTATIONS: list[tuple[str, str, Any]] = [
    ("completion", "gap.is_planned", True),
    ("completion", "final.task.spec.exec", DELETE),
    ("completion", "final.task.failure", "job lost its checkpoint"),
    ("completion", "final.task.spec.labels.role", "cancelled"),
]


def build_schedule_events() -> Events:
    """Returns the events of a schedule with runs at 2 s, 4 s and 6 s, each of which also names an artifact."""
    schedule: Json = {"kind": "schedule", "tenant": KEY[0], "schedule": {"name": "tick", "runCount": "3"}}
    schedule |= {"task_ids": ["a", "b"], "min_run_count": 3, "creation": [ORIGIN, ORIGIN + 0.1], "interval": 2}
    creation = {"kind": "call", "method": "ScheduleService/CreateSchedule", "request": {"schedule": {"name": "tick"}}}
    events: Events = {"schedule": schedule | {"artifacts": ["2", "4", "6"]}, "creation": creation}
    events["webhook"] = {"kind": "webhook", "tenant": KEY[0], "labels": {"schedule": "tick"}}
    for second, task_id in itertools.product((2, 4, 6), "ab"):
        name, run_id = f"{second}{task_id}", f"tick-20270101T00000{second}Z"
        labels = {"schedule": "tick", "run": run_id, "artifact": str(second)}
        task: Json = {"tenant": KEY[0], "requestId": f"{run_id}-{task_id}", "revision": "1"}
        task |= {"state": "TASK_STATE_REJECTED", "decision": {"decidedAt": format_time(second)}}
        task["spec"] = {"labels": labels, "powerWatts": 1, "deadline": format_time(second + 30)}
        events[f"commit_{name}"] = {"kind": "commit", "time": ORIGIN, "watcher": 0, "commit": {"tasks": [task]}}
        events[f"final_{name}"] = {"kind": "final_task", "task": task}
        events[f"delivery_{name}"] = {"kind": "delivery", "id": name, "task": task}
    copied: Events = json.loads(json.dumps(events | {"repetition": events["delivery_2a"]}))
    return copied


SCHEDULE_MUTATIONS: list[tuple[str, str, Any]] = [
    ("schedule_runs", "schedule", DELETE),
    ("schedule_runs", "schedule.min_run_count", 4),
    ("schedule_runs", "schedule.schedule.runCount", "4"),
    ("schedule_runs", "schedule.schedule.skippedCount", "1"),
    ("schedule_runs", "final_4b", DELETE),
    ("schedule_runs", "final_4b.task.spec.powerWatts", 2),
    ("schedule_runs", "final_4b.task.spec.deadline", format_time(35)),
    ("interval_occurrences", "final_4b.task.spec.labels.run", "tick-20270101T000003Z"),
    ("interval_occurrences", "schedule.creation", [ORIGIN - 2, ORIGIN - 1.9]),
    ("interval_occurrences", "schedule.creation", [ORIGIN + 1, ORIGIN + 1.1]),
    ("interval_occurrences", "commit_4a.commit.tasks.0.decision.decidedAt", format_time(3)),
    ("artifact_occurrences", "schedule.artifacts", ["2", "4"]),
    ("artifact_occurrences", "schedule.artifacts", ["2", "4", "6", "8"]),
    ("artifact_occurrences", "final_4b.task.spec.labels.run", "tick-20270101T000005Z"),
    ("webhooks", "delivery_4a", DELETE),
    ("webhooks", "delivery_4a.id", "4b"),
    ("webhooks", "repetition.id", "other"),
    ("webhooks", "repetition.task.state", "TASK_STATE_SUCCEEDED"),
    ("webhooks", "webhook.labels.schedule", "other"),
]
VARIANTS = [
    (build_handoff_events, HANDOFF_MUTATIONS),
    (build_maintenance_events, MAINTENANCE_MUTATIONS),
    (build_overrun_events, OVERRUN_MUTATIONS),
    (build_schedule_events, SCHEDULE_MUTATIONS),
    (build_gap_events, GAP_MUTATIONS),
    (build_device_events, DEVICE_MUTATIONS),
    (build_pipeline_events, PIPELINE_MUTATIONS),
    (build_lease_events, LEASE_MUTATIONS),
]


class ChecksTest(unittest.TestCase):
    def test_valid_history_passes(self) -> None:
        history = History(list(build_events().values()))
        self.assertEqual([violation for check in CHECKS.values() for violation in check(history)], [])

    def test_device_is_free_once_its_job_stores_its_result(self) -> None:
        cases = [("STORING", "1", 4, 0), ("STORING", "1", 5, 1), ("STORING", "2", 3, 1), ("EXECUTING", "1", 3, 1)]
        for phase, epoch, seconds, expected_count in cases:
            with self.subTest(phase=phase, epoch=epoch, seconds=seconds):
                events = build_device_events()
                set_value(events, "running.commit.tasks.1.deviceIndexes", [0])
                task = events["running"]["commit"]["tasks"][0] | {"phase": f"TASK_PHASE_{phase}", "epoch": epoch}
                events["storing"] = events["running"] | {"commit": {"time": format_time(seconds), "tasks": [task]}}
                violations = list(CHECKS["device_use"](History(list(events.values()))))
                self.assertEqual(len(violations), expected_count, violations)

    def test_each_mutation_is_found(self) -> None:
        for name, path, value in MUTATIONS:
            with self.subTest(check=name, path=path):
                events = build_events()
                set_value(events, path, value)
                self.assertTrue(list(CHECKS[name](History(list(events.values())))))

    def test_each_mutation_of_a_variant_is_found(self) -> None:
        for build_variant, mutations in VARIANTS:
            for name, path, value in mutations:
                with self.subTest(check=name, path=path):
                    events = build_variant()
                    self.assertFalse(find_violations(name, events))
                    set_value(events, path, value)
                    self.assertTrue(find_violations(name, events))

    def test_stage_that_awaits_its_dependencies_commits_nothing(self) -> None:
        events = build_events()
        stage = events["running"]["commit"]["tasks"][0]
        stage["spec"]["dependsOn"], stage["dispatch"] = ["other"], {"awaitsDependencies": True}
        self.assertFalse(find_violations("dependencies", events))
        stage["checkpoint"] = {"epoch": "1", "sequence": "1"}
        self.assertTrue(find_violations("dependencies", events))

    def test_gap_excuses_only_the_limits_of_its_platforms(self) -> None:
        events = build_events() | {"gap": build_gap_events()["gap"]}
        set_value(events, "cells.response.cells.0.powerLimitWatts", 1001)
        self.assertFalse(find_violations("limit_cuts", events))
        self.assertTrue(find_violations("limit_cuts", events | {"gap": events["gap"] | {"platforms": ["p1"]}}))
        self.assertTrue(find_violations("limit_cuts", events | {"gap": events["gap"] | {"start": ORIGIN + 16}}))
        set_value(events, "cells.response.cells.0.powerLimitWatts", 2001)
        self.assertTrue(find_violations("limit_cuts", events))

    def test_lease_outlasts_its_quota_by_at_most_a_second(self) -> None:
        events = build_events()
        set_value(events, "running.commit.tasks", [CAPPED_TASK | {"move": {}, "lease": [LEASE_SEGMENT]}])
        for end, is_violation in (("02.900", False), ("03.100", True)):
            set_value(events, "finished.commit.time", f"2027-01-01T00:00:{end}Z")
            self.assertEqual(bool(find_violations("quotas", events)), is_violation)

    def test_lease_uses_the_quota_of_a_window_only_until_that_begins(self) -> None:
        events = build_events()
        lessee = CAPPED_TASK | {"move": {}, "lease": [LEASE_SEGMENT | {"powerWatts": 48}]}
        waiting = {"tenant": CAPPED_TENANTS[0], "requestId": "later", "state": "TASK_STATE_PENDING", "revision": "1"}
        for second, is_violation in ((9, False), (2, True)):
            window = {"spec": {"powerWatts": 890}, "reservation": [WINDOW_SEGMENT | {"start": format_time(second)}]}
            set_value(events, "running.commit.tasks", [lessee, waiting | window])
            self.assertEqual(bool(find_violations("quotas", events)), is_violation)

    def test_canary_of_a_planned_gap_may_miss_its_deadline_only_if_it_was_submitted_too_late(self) -> None:
        events = build_overrun_events()
        set_value(events, "gap.is_planned", True)
        for second, is_violation in ((3.4, True), (3.6, False)):
            set_value(events, "submit.time", ORIGIN + second)
            self.assertEqual(bool(find_violations("completion", events)), is_violation)

    def test_lost_occurrence_is_found_although_the_schedule_does_not_count_it(self) -> None:
        events = {name: event for name, event in build_schedule_events().items() if not name.startswith("final_4")}
        set_value(events, "schedule.schedule.runCount", "2")
        self.assertTrue(find_violations("interval_occurrences", events))

    def test_conflict_with_missing_task_is_found(self) -> None:
        events = build_events()
        events["submit"]["code"], events["get"]["code"] = "already_exists", "not_found"
        self.assertTrue(list(CHECKS["idempotency"](History([events["submit"], events["get"]]))))

    def test_watchers_with_different_commits_are_found(self) -> None:
        first, second = build_events()["running"], build_events()["running"] | {"watcher": 1}
        self.assertFalse(list(CHECKS["watcher_agreement"](History([first, second]))))
        second["commit"]["tasks"][0]["cell"] = "p1-c0"
        self.assertTrue(list(CHECKS["watcher_agreement"](History([first, second]))))

    def test_different_env_values_are_found_after_a_redacted_view(self) -> None:
        reads = [build_events()["get"] for _ in range(3)]
        reads[0]["response"]["task"]["spec"]["exec"]["env"]["STEP_COUNT"] = "[redacted]"
        self.assertFalse(list(CHECKS["agreement"](History(reads))))
        reads[2]["response"]["task"]["spec"]["exec"]["env"]["STEP_COUNT"] = "3"
        self.assertTrue(list(CHECKS["agreement"](History(reads))))

    def test_flood_that_starves_another_tenant_is_found(self) -> None:
        refusal = build_events()["submit"] | {"code": "resource_exhausted"}
        flood = {"kind": "flood", "start": ORIGIN, "time": ORIGIN + 5}
        self.assertFalse(list(CHECKS["overload"](History([flood, refusal | {"request": {"tenant": FLOODING_TENANT}}]))))
        self.assertTrue(list(CHECKS["overload"](History([flood, refusal]))))

    def test_success_without_work_is_found(self) -> None:
        events = build_events()
        events["pending"]["commit"]["tasks"][0]["spec"] |= {"synthetic": {}, "duration": "2s"}
        self.assertTrue(list(CHECKS["grants"](History(list(events.values())))))

    def test_cancellation_needs_a_call_that_matches_and_follows_the_submission(self) -> None:
        for path, value in (("cancellation.request.group", "other"), ("cancellation.time", ORIGIN)):
            events = build_events()
            set_value(events, "finished.commit.tasks.0.state", "TASK_STATE_CANCELLED")
            self.assertFalse(find_violations("lifecycle", events))
            set_value(events, path, value)
            self.assertTrue(find_violations("lifecycle", events))

    def test_wrong_update_is_found(self) -> None:
        for path, value in (
            ("update.code", "failed_precondition"),
            ("update.request.changes.priority", "PRIORITY_BATCH"),
            ("running.commit.tasks.0.decision.version", "3"),
            ("finished.commit.tasks.0.spec.labels", {}),
            ("update.request.changes.deadline", format_time(45)),
        ):
            with self.subTest(path=path):
                events = build_events()
                request = {"requestId": KEY[1], "changes": {"deadline": format_time(50)}}
                events["update"] = events["get"] | {"method": "TaskService/UpdateTask", "request": request}
                set_value(events, "pending.commit.tasks.0.spec.deadline", format_time(40))
                self.assertFalse(find_violations("changes", events))
                set_value(events, path, value)
                self.assertTrue(find_violations("changes", events))

    def test_requeue_needs_a_call(self) -> None:
        events = build_events()
        set_value(events, "pending.commit.tasks.0.state", "TASK_STATE_REJECTED")
        set_value(events, "running.commit.tasks.0.requeueCount", 1)
        self.assertFalse(find_violations("lifecycle", events))
        self.assertTrue(find_violations("changes", events))
        request = {"requestId": KEY[1], "changes": {"deadline": format_time(50)}}
        events["requeue"] = events["get"] | {"method": "TaskService/RequeueTask", "request": request}
        self.assertFalse(find_violations("changes", events))

    def test_wrong_restore_is_found(self) -> None:
        for path, value in (
            ("final", DELETE),
            ("final.task.revision", "4"),
            ("final.task.state", "TASK_STATE_PENDING"),
            ("approve.response.task.revision", "9"),
            ("approve.response.task.epoch", "2"),
            ("approve.response.task.checkpoint", {"outputCount": "3"}),
            ("restore.reports", [{"unknownTasks": [{"tenant": KEY[0], "requestId": KEY[1]}]}]),
        ):
            with self.subTest(path=path):
                events = build_events() | {"restore": RESTORE.copy()}
                self.assertFalse(find_violations("restores", events))
                set_value(events, path, value)
                self.assertTrue(find_violations("restores", events))

    def test_success_that_a_restore_turns_into_a_failure_is_found(self) -> None:
        reports = [{"endedTasks": [{"tenant": KEY[0], "requestId": KEY[1]}]}]
        events = build_events() | {"restore": RESTORE | {"reports": reports}}
        set_value(events, "final.task.spec.labels", {"job": "fold", "input": "digest"})
        set_value(events, "results.outputs", {"result": "digest"})
        for state, is_violation in (("TASK_STATE_SUCCEEDED", False), ("TASK_STATE_FAILED", True)):
            set_value(events, "final.task.state", state)
            for check_name in ("job_results", "restores"):
                with self.subTest(state=state, check=check_name):
                    self.assertEqual(bool(find_violations(check_name, events)), is_violation)

    def test_each_check_has_a_mutation(self) -> None:
        variant_mutations = [mutation for _, mutations in VARIANTS for mutation in mutations]
        self.assertEqual({name for name, _, _ in MUTATIONS + variant_mutations}, set(CHECKS))
