"""The promises, as functions that yield a message for each violation in a history."""

import hashlib
import json
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from itertools import pairwise

from api import RETRYABLE_CODES, Json
from history import (
    APPROVAL_THRESHOLD_WATTS,
    GRACE_SECONDS,
    NOMINAL_POWER_WATTS,
    History,
    Key,
    get_key,
    get_number,
    is_finished,
    parse_time,
)

Violations = Iterator[str]

# The fields that a revision fixes. The others follow the clock or the repair of copies.
COMMITTED_FIELDS = ("cell", "epoch", "decision", "spec", "startedAt", "finishedAt", "exitCode", "failure", "move")
# The second is for an ID that an unfinished submission has tied to a shard that cannot run the new spec.
CONFLICT_CODES = {"already_exists", "failed_precondition"}
EXPECTED_CODES = {
    "TaskService/SubmitTask": CONFLICT_CODES,
    "TaskService/GetTask": {"not_found"},
    "TaskService/CancelTask": {"not_found"},
    "TaskService/ApproveTask": {"not_found", "failed_precondition"},
}
WATT_TOLERANCE = 0.001


def compute_digest(text: str) -> str:
    return hashlib.sha256(text.encode()).hexdigest()


def check_decisions(history: History) -> Violations:
    """P1: versions count from 1, have a reason, and have one content wherever they were seen."""
    for event in history.events["final_task"]:
        key, decisions = get_key(event["task"]), event["decisions"]
        for version, decision in enumerate(decisions, 1):
            if (
                get_number(decision, "version") != version
                or "outcome" not in decision
                or "code" not in decision["reason"]
            ):
                yield f"{key}: decision {version} is {decision}"
        for task in history.list_seen_tasks(key):
            if task.get("decision") not in decisions:
                yield f"{key}: revision {task['revision']} has a decision that is not listed: {task.get('decision')}"


def check_durability(history: History) -> Violations:
    """P1: every task that was seen is listed once at the end."""
    counts = Counter(get_key(event["task"]) for event in history.events["final_task"])
    for key in history.observations:
        if history.list_seen_tasks(key) and counts[key] != 1:
            yield f"{key} is listed {counts[key]} times"


def check_agreement(history: History) -> Violations:
    """P5: a revision has one content, whichever server returned it."""
    for key in history.observations:
        first_seen: dict[str, Json] = {}
        for task in history.list_seen_tasks(key):
            other = first_seen.setdefault(task["revision"], task)
            fields = [field for field in COMMITTED_FIELDS if task.get(field) != other.get(field)]
            if fields or (is_finished(task) and task["state"] != other["state"]):
                yield f"{key}: revision {task['revision']} differs in {fields or 'state'}"


def check_real_time_order(history: History) -> Violations:
    """P1: a call never returns an older revision than one that any client saw before the call began."""
    for key, observations in history.observations.items():
        revisions = [get_number(observation.task or {}, "revision") for observation in observations]
        for later, later_revision in zip(observations, revisions, strict=True):
            if later.start is None:
                continue
            seen = [revision for o, revision in zip(observations, revisions, strict=True) if o.end < later.start]
            if max(seen, default=0) > later_revision:
                yield f"{key}: a call at {later.start} returned revision {later_revision} after {max(seen)}"


def check_listings(history: History) -> Violations:
    """A listing has each task that was seen before it began, once, and not at an older revision."""
    for event in history.events["listing"]:
        listed = {(tenant, request_id): revision for tenant, request_id, revision in event["listed"]}
        if len(listed) != len(event["listed"]):
            yield f"the listing at {event['start']} repeats a task"
        for key, observations in history.observations.items():
            seen = max(
                (get_number(o.task, "revision") for o in observations if o.task and o.end < event["start"]), default=0
            )
            if listed.get(key, 0) < seen:
                yield f"{key}: the listing at {event['start']} has revision {listed.get(key)} after {seen}"


def check_idempotency(history: History) -> Violations:
    """A submission succeeds exactly if its spec is the task's, and conflicts only with a task that exists."""
    for key, calls in history.calls.items():
        conflict_time = min((call["time"] for call in calls if call["code"] == "already_exists"), default=float("inf"))
        if any(call["code"] == "not_found" and call["start"] > conflict_time for call in calls):
            yield f"{key} was not_found after already_exists"
    for key, task in history.final_tasks.items():
        for call in history.list_calls(key, "SubmitTask"):
            is_same = call["request"]["spec"]["labels"] == task["spec"]["labels"]
            if call["code"] in (CONFLICT_CODES if is_same else {"ok"}):
                yield f"{key}: a submission with is_same_spec={is_same} got {call['code']}"


def check_watches(history: History) -> Violations:
    """Each watcher gets every revision once and in order, up to the final one."""
    for watcher, commits in history.commits.items():
        last_revisions: dict[Key, int] = defaultdict(int)
        for task in (task for commit in commits for task in commit.get("tasks", [])):
            key, revision = get_key(task), get_number(task, "revision")
            if revision != last_revisions[key] + 1:
                yield f"{key}: watcher {watcher} got revision {revision} after {last_revisions[key]}"
            last_revisions[key] = revision
        for key, task in history.final_tasks.items():
            if is_finished(task) and last_revisions[key] != get_number(task, "revision"):
                yield f"{key}: watcher {watcher} ended at revision {last_revisions[key]} of {task['revision']}"


def check_lifecycle(history: History) -> Violations:
    """A finished task never changes, and an acknowledged cancellation leaves the task finished."""
    for key, revisions in history.revisions.items():
        if any(is_finished(task) for task in revisions[:-1]) or (
            is_finished(revisions[-1]) and "reservation" in revisions[-1]
        ):
            yield f"{key} changed or held a reservation after it finished"
        cancellations = history.list_calls(key, "CancelTask")
        if revisions[-1]["state"] == "TASK_STATE_CANCELLED" and not cancellations:
            yield f"{key} was cancelled without a call"
        if any(call["code"] == "ok" and not is_finished(call["response"]["task"]) for call in cancellations):
            yield f"{key} was unfinished after its cancellation"


def check_approvals(history: History) -> Violations:
    """A large task starts only after an approval, and never if a denial was acknowledged."""
    for key, task in history.final_tasks.items():
        if task["spec"]["powerWatts"] <= APPROVAL_THRESHOLD_WATTS or "startedAt" not in task:
            continue
        answers = [(call["request"]["approved"], call["code"]) for call in history.list_calls(key, "ApproveTask")]
        if (False, "ok") in answers or not any(
            is_approval and code in {"ok", *RETRYABLE_CODES} for is_approval, code in answers
        ):
            yield f"{key} started after the answers {answers}"


def sum_reservations(segments: list[Json], field: str, time: float) -> float:
    return float(sum(s.get(field, 0) for s in segments if parse_time(s["start"]) <= time < parse_time(s["end"])))


def list_reservations(task: Json) -> list[tuple[str, list[Json]]]:
    move = task.get("move", {})
    return [
        (task.get("cell", ""), task.get("reservation", [])),
        (move.get("targetCell", ""), move.get("reservation", [])),
    ]


def check_committed_budgets(history: History) -> Violations:
    """P2: after each commit, the reservations of each cell that it touched fit the cell's limits."""
    cells: dict[str, Json] = {}
    tasks: dict[Key, Json] = {}
    reservations: dict[str, dict[Key, list[Json]]] = defaultdict(dict)
    for commit in history.commits[0]:
        touched = {cell["name"] for cell in commit.get("cells", [])}
        cells |= {cell["name"]: cell for cell in commit.get("cells", [])}
        for task in commit.get("tasks", []):
            for name, _ in list_reservations(tasks.get(get_key(task), {})):
                reservations[name].pop(get_key(task), None)
            tasks[get_key(task)] = task
            for name, segments in list_reservations(task):
                reservations[name].setdefault(get_key(task), []).extend(segments)
                touched.add(name)
        for name in touched & cells.keys():
            segments = [segment for profile in reservations[name].values() for segment in profile]
            for resource in ("power", "heat"):
                reserved = sum_reservations(segments, f"{resource}Watts", parse_time(commit["time"]))
                budget = cells[name].get(f"{resource}LimitWatts", 0) - cells[name][f"safety{resource.title()}Watts"]
                if reserved > max(0, budget) + WATT_TOLERANCE:
                    yield f"{name}: commit {commit['sequence']} reserves {reserved} W of {resource}, of {budget} W"


def check_limit_cuts(history: History) -> Violations:
    """P2: GetCell's totals fit each limit that has been set for 5 s, outside an outage."""
    for call in history.events["call"]:
        if call["method"] != "FleetService/ListCells" or history.is_in_outage(call["start"]):
            continue
        for cell in call["response"].get("cells", []):
            limits = [limit for limit in history.events["limit"] if cell["platform"] in limit["platforms"]]
            factors = [1] + [limit["factor"] for limit in limits if limit["time"] <= call["start"] - GRACE_SECONDS]
            # A change is recorded up to a second after it took effect.
            recent = [
                limit["factor"]
                for limit in limits
                if limit["time"] - call["start"] > -GRACE_SECONDS and limit["time"] < call["time"] + 1
            ]
            allowed = min(NOMINAL_POWER_WATTS * max([factors[-1], *recent]), cell.get("powerLimitWatts", 0))
            if cell.get("reservedPowerWatts", 0) > allowed + WATT_TOLERANCE:
                yield f"{cell['name']}: {cell['reservedPowerWatts']} W reserved of {allowed} W at {call['start']}"


def get_checkpoint_version(task: Json) -> tuple[int, int]:
    checkpoint = task.get("checkpoint", {})
    return get_number(checkpoint, "epoch"), get_number(checkpoint, "sequence")


def check_epochs(history: History) -> Violations:
    """P3: a checkpoint is newer than the last, comes from the current epoch, and has three copies on two platforms."""
    for key, revisions in history.revisions.items():
        for old, new in pairwise(revisions):
            version = get_checkpoint_version(new)
            if get_number(new, "epoch") < get_number(old, "epoch") or version < get_checkpoint_version(old):
                yield f"{key}: revision {new['revision']} has an older epoch or checkpoint"
            if version == get_checkpoint_version(old):
                continue
            if version[0] != get_number(old, "epoch"):
                yield f"{key}: checkpoint {version} committed in epoch {old.get('epoch')}"
            holders = set(new["checkpoint"].get("holders", []))
            platforms = {holder.rsplit("-", 1)[0] for holder in holders}
            if get_number(new["spec"], "stateBytes") and (len(holders) < 3 or len(platforms) < 2):
                yield f"{key}: checkpoint {version} has the holders {sorted(holders)}"


def get_final_outputs(history: History) -> dict[Key, dict[str, str]]:
    return {tuple(event["key"]): event["outputs"] for event in history.events["results"] if event["is_final"]}


def check_output_durability(history: History) -> Violations:
    """P3: every output that a client read, or that a job was told had committed, is there unchanged at the end."""
    final_outputs = get_final_outputs(history)
    for key, task in history.final_tasks.items():
        expected_count = get_number(task.get("checkpoint", {}), "outputCount")
        if len(final_outputs.get(key, {})) != expected_count:
            yield f"{key}: {len(final_outputs.get(key, {}))} of {expected_count} outputs are readable"
    for event in history.events["results"]:
        digests = {name: compute_digest(text) for name, text in final_outputs.get(tuple(event["key"]), {}).items()}
        promised = [(name, compute_digest(text)) for name, text in event["outputs"].items()]
        promised += [tuple(line.split()[1:]) for line in event["log"].split("\n")[:-1] if line.startswith("committed ")]
        for name, digest in promised:
            if digests.get(name) != digest:
                yield f"{event['key']}: output {name} was lost or changed"


def is_chain_intact(texts: list[str]) -> bool:
    """Checks the outputs of chain.sh or of a synthetic job. The latter's digests are BLAKE3, which hashlib lacks."""
    links = [json.loads(text) for text in texts]
    for (text, old), (_, new) in pairwise(zip(texts, links, strict=True)):
        if "before" in new and (new["previous"], new["before"]) != (compute_digest(text), old["after"]):
            return False
        if new["epoch"] < old["epoch"] or new.get("work_done_microjoules", 0) < old.get("work_done_microjoules", 0):
            return False
    return [link["index"] for link in links] == list(range(len(links)))


def check_job_results(history: History) -> Violations:
    """P3: outputs form one unbroken chain, and a job that succeeded has its whole, correct result."""
    final_outputs = get_final_outputs(history)
    for key, task in history.final_tasks.items():
        outputs, labels = final_outputs.get(key, {}), task["spec"]["labels"]
        step_count = get_number(task["spec"].get("exec", {}).get("env", {}), "STEP_COUNT")
        has_succeeded = task["state"] == "TASK_STATE_SUCCEEDED"
        if labels["job"] == "fold":
            expected = labels["input"]
            for _ in range(step_count):
                expected = compute_digest(expected)
            if outputs != ({"result": expected} if has_succeeded else {}):
                yield f"{key}: the outputs are {outputs}, expected result={expected}"
        elif not is_chain_intact([outputs[name] for name in sorted(outputs)]):
            yield f"{key}: the chain of outputs is broken"
        elif has_succeeded and step_count not in (0, len(outputs)):
            yield f"{key}: succeeded with {len(outputs)} of {step_count} outputs"


def check_deadlines(history: History) -> Violations:
    """P4: no deferral or request for approval stands at the deadline, outside an outage."""
    for event in history.events["final_task"]:
        task, decisions = event["task"], event["decisions"]
        deadline = parse_time(task["spec"]["deadline"])
        ends = [decision["decidedAt"] for decision in decisions[1:]] + [task.get("finishedAt", "9999-01-01T00:00:00Z")]
        for decision, end in zip(decisions, map(parse_time, ends), strict=True):
            is_waiting = decision["outcome"] in ("OUTCOME_DEFERRED", "OUTCOME_NEEDS_APPROVAL")
            if is_waiting and end > deadline and not history.is_in_outage(end):
                yield f"{get_key(task)}: decision {decision['version']} stood {end - deadline:.3f} s past the deadline"


def check_completion(history: History) -> Violations:
    """Once the faults end, every task finishes and every canary succeeds. No job fails for Umbra's faults."""
    for key, task in history.final_tasks.items():
        is_canary = task["spec"]["labels"]["job"] != "filler"
        if not is_finished(task) or (is_canary and task["state"] != "TASK_STATE_SUCCEEDED") or task.get("exitCode"):
            yield f"{key} is {task['state']}: {task.get('failure') or task['decision']['reason']}"


def check_accounting(history: History) -> Violations:
    """At the end, every reservation is released, and usage counts each task once."""
    for event in history.events["final_fleet"]:
        for cell in event["cells"]:
            if cell.get("jobCount") or cell.get("moveCount") or cell["reservedPowerWatts"] != cell["safetyPowerWatts"]:
                yield f"{cell['name']} is not idle: {cell}"
        counts = Counter((task["tenant"], task["state"]) for task in history.final_tasks.values())
        for usage in event["usage"]:
            for state in ("succeeded", "failed", "cancelled", "rejected"):
                actual = get_number(usage, f"{state}Tasks")
                expected = counts[usage["tenant"], f"TASK_STATE_{state.upper()}"]
                if actual != expected:
                    yield f"{usage['tenant']}: usage has {actual} {state} tasks, expected {expected}"


def check_errors(history: History) -> Violations:
    """Every error is one that docs/api.md gives for its cause, and every operator's command succeeds."""
    for event in history.events["call"] + history.events["stream_error"]:
        if event["code"] not in {"ok", *RETRYABLE_CODES, *EXPECTED_CODES.get(event["method"], ())}:
            yield f"{event['method']} at {event['time']}: {event['message']}"
    for event in history.events["command"]:
        if event["exit_code"] != 0:
            yield f"{event['arguments']} exited with {event['exit_code']}: {event['stderr']}"


def check_recovery(history: History) -> Violations:
    """After each fault, every replica and cell returns to service without an operator, and no process crashes."""
    for event in history.events["fault"]:
        if not event["is_recovered"] or event["exited"]:
            yield f"after {event['name']}: is_recovered={event['is_recovered']}, exited={event['exited']}"
    if not history.events["final_fleet"]:
        yield "the final state could not be read"


CHECKS: dict[str, Callable[[History], Violations]] = {
    name.removeprefix("check_"): function for name, function in globals().items() if name.startswith("check_")
}
