"""The promises about decisions and calls, as functions that yield a message for each violation in a history."""

import bisect
from collections import Counter, defaultdict
from itertools import compress, pairwise

from api import RETRYABLE_CODES, Json
from gap_checks import DELIVERY_SECONDS
from history import (
    APPROVAL_THRESHOLD_WATTS,
    COUNT_TENANT,
    FINAL_STATES,
    FLOODING_TENANT,
    REGISTER_TENANT,
    History,
    Key,
    Violations,
    get_key,
    get_number,
    get_profile,
    is_finished,
    is_requeue,
    parse_time,
)
from restore_checks import find_lost_keys

# The fields that a revision fixes. The others follow the clock or the repair of copies.
COMMITTED_FIELDS = ("cell", "epoch", "decision", "finishedAt", "exitCode", "failure", "move")
EXPECTED_CODES = {
    "TaskService/SubmitTask": {"already_exists"},
    "TaskService/GetTask": {"not_found"},
    "TaskService/CancelTask": {"not_found"},
    "TaskService/ApproveTask": {"not_found", "failed_precondition"},
    "TaskService/UpdateTask": {"failed_precondition"},
    "TaskService/RequeueTask": {"failed_precondition"},
}
OVERLOAD_RECOVERY_SECONDS = 10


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


def are_specs_equal(first: Json, second: Json) -> bool:
    """Compares two views of a spec. Only the tenant's has the values of env."""
    environments = [spec.get("exec", {}).get("env", {}) for spec in (first, second)]
    redacted = {name: value for env in environments for name, value in env.items() if value == "[redacted]"}
    views = [
        spec | {"exec": spec["exec"] | {"env": {name: redacted.get(name, value) for name, value in env.items()}}}
        if env
        else spec
        for spec, env in zip((first, second), environments, strict=True)
    ]
    return views[0] == views[1]


def get_start(task: Json) -> str | None:
    """Returns startedAt, which a dispatched task gets from the clock, without a revision, at its planned start."""
    start: str | None = task.get("startedAt", task.get("dispatch", {}).get("start"))
    return start


def check_agreement(history: History) -> Violations:
    """P5: a revision has one content, whichever server returned it."""
    for key in history.observations:
        first_seen: dict[str, Json] = {}
        # A redacted spec equals specs that differ from each other, so each is compared with all.
        distinct_specs: dict[str, list[Json]] = defaultdict(list)
        for task in history.list_seen_tasks(key):
            other = first_seen.setdefault(task["revision"], task)
            fields = [field for field in COMMITTED_FIELDS if task.get(field) != other.get(field)]
            if get_start(task) != get_start(other):
                fields.append("startedAt")
            specs = distinct_specs[task["revision"]]
            if "spec" in task and task["spec"] not in specs:  # A batch's result has no spec.
                if not all(are_specs_equal(task["spec"], spec) for spec in specs):
                    fields.append("spec")
                specs.append(task["spec"])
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
        if any(get_key(call["response"]["task"]) != key for call in calls if "task" in call["response"]):
            yield f"{key}: a call returned another task"
    for key, task in history.final_tasks.items():
        for call in history.list_calls(key, "SubmitTask"):
            is_same = call["request"]["spec"]["labels"] == task["spec"]["labels"]
            if call["code"] == ("already_exists" if is_same else "ok"):
                yield f"{key}: a submission with is_same_spec={is_same} got {call['code']}"


def check_watches(history: History) -> Violations:
    """Each watcher gets every revision once and in order, up to the final one."""
    yield from history.find_failed_probes("python_watch")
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


def check_watcher_agreement(history: History) -> Violations:
    """P5: every watcher gets the same commits of a shard, in the order of their sequences."""
    first_seen: dict[tuple[int, int], Json] = {}
    for watcher, commits in history.commits.items():
        last_sequences: dict[int, int] = defaultdict(int)
        for commit in commits:
            shard, sequence = get_number(commit, "shard"), get_number(commit, "sequence")
            if sequence <= last_sequences[shard] or first_seen.setdefault((shard, sequence), commit) != commit:
                yield f"watcher {watcher} got commit {sequence} of shard {shard} out of order, or with other content"
            last_sequences[shard] = sequence


def check_selective_watches(history: History) -> Violations:
    """A filtered watch gets exactly the matching revisions between its first and last cursor."""
    changes: dict[tuple[str, int], list[tuple[int, str, str]]] = defaultdict(list)
    for commit in history.commits[0]:
        for task in commit.get("tasks", []):
            change = (get_number(commit, "sequence"), task["requestId"], task["revision"])
            changes[task["tenant"], get_number(commit, "shard")].append(change)
    for watch in (watch for watch in history.events["selective_watch"] if watch["responses"]):
        first, last = ([int(sequence) for sequence in watch["responses"][index]["sequences"]] for index in (0, -1))
        commits = [commit for response in watch["responses"] for commit in response.get("commits", [])]
        for shard, (start, end) in enumerate(zip(first, last, strict=False)):
            known = changes[watch["tenant"], shard]
            between = known[bisect.bisect_left(known, (start + 1,)) : bisect.bisect_left(known, (end + 1,))]
            expected = [change for change in between if change[1] in (watch["requestIds"] or [change[1]])]
            actual = [
                (get_number(commit, "sequence"), task["requestId"], task["revision"])
                for commit in commits
                if get_number(commit, "shard") == shard
                for task in commit["tasks"]
            ]
            if actual != expected:
                yield f"a watch of {watch['tenant']} on shard {shard} got {actual[:5]}, expected {expected[:5]}"


def check_operator_writes(history: History) -> Violations:
    """A write that succeeded is read until a later one replaces it, and never takes effect again after that."""
    yield from history.find_failed_probes("delayed_write")
    writes = {
        call["request"]["quota"]["liveTasks"]: call
        for call in history.list_method_calls("TenantService/SetQuota")
        if call["code"] == "ok" and call["request"]["tenant"] == REGISTER_TENANT
    }
    for read in history.list_method_calls("TenantService/GetTenant"):
        value = get_number(read["response"].get("quota", {}), "liveTasks")
        newest = max((written for written, call in writes.items() if call["time"] < read["start"]), default=0)
        # The writer counts up, one call at a time. A write that failed may take effect at any later time.
        if value in writes and value < newest:
            yield f"a read at {read['start']} returned write {value} after write {newest}"


def check_lifecycle(history: History) -> Violations:
    """A finished task changes only by a requeue, and an acknowledged cancellation leaves the task finished."""
    for key, revisions in history.revisions.items():
        if any(is_finished(old) and not is_requeue(old, new) for old, new in pairwise(revisions)) or any(
            is_finished(task) and get_profile(task) for task in revisions
        ):
            yield f"{key} changed or held a reservation after it finished"
        cancellations = history.list_calls(key, "CancelTask")
        if revisions[-1]["state"] == "TASK_STATE_CANCELLED" and not cancellations:
            submission_time = min((call["start"] for call in history.list_calls(key, "SubmitTask")), default=0)
            group_calls = history.list_group_cancellations(revisions[0])
            if not any(call["code"] in RETRYABLE_CODES or call["time"] > submission_time for call in group_calls):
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


def check_deadlines(history: History) -> Violations:
    """P4: no deferral or request for approval stands at the deadline, outside an outage."""
    for event in history.events["final_task"]:
        task, decisions = event["task"], event["decisions"]
        # An update or a requeue gives its decision a new deadline.
        revisions = history.revisions.get(get_key(task), [])
        specs = {old["decision"]["version"]: old["spec"] for old in revisions if old["spec"] != revisions[-1]["spec"]}
        ends = [decision["decidedAt"] for decision in decisions[1:]] + [task.get("finishedAt", "9999-01-01T00:00:00Z")]
        for decision, end in zip(decisions, map(parse_time, ends), strict=True):
            deadline = parse_time(specs.get(decision["version"], task["spec"])["deadline"])
            is_waiting = decision["outcome"] in ("OUTCOME_DEFERRED", "OUTCOME_NEEDS_APPROVAL")
            if is_waiting and end > deadline and not history.is_in_outage(end):
                yield f"{get_key(task)}: decision {decision['version']} stood {end - deadline:.3f} s past the deadline"


def list_allowed_ends(history: History, task: Json) -> set[str]:
    labels = task["spec"]["labels"]
    if labels["job"] == "filler":
        return FINAL_STATES
    if labels.get("role") == "cancelled":
        return {"TASK_STATE_SUCCEEDED", "TASK_STATE_CANCELLED"}
    gaps = (gap for gap in history.events["gap"] if list(get_key(task)) in gap["keys"])
    submitted_at = min((call["time"] for call in history.list_calls(get_key(task), "SubmitTask")), default=0)
    if labels.get("role") == "punctual" and not all(
        gap["is_planned"] and gap.get("is_undisturbed") and submitted_at < gap["start"] - DELIVERY_SECONDS
        for gap in gaps
    ):
        return FINAL_STATES - {"TASK_STATE_CANCELLED"}
    return {"TASK_STATE_SUCCEEDED"}


def check_completion(history: History) -> Violations:
    """Once the faults end, every task finishes and every canary succeeds. No job fails for Umbra's faults."""
    for key, task in history.final_tasks.items():
        if task["spec"]["labels"]["job"] == "exceed":
            continue
        # Only a program can outlast its work. check_time_limits verifies when it is ended.
        has_overrun = "exec" in task["spec"] and "did not exit" in task.get("failure", "")
        has_failed = task["state"] == "TASK_STATE_FAILED" or task.get("exitCode")
        if task["state"] not in list_allowed_ends(history, task) or (has_failed and not has_overrun):
            yield f"{key} is {task['state']}: {task.get('failure') or task['decision']['reason']}"


def check_accounting(history: History) -> Violations:
    """At the end, every reservation is released, and usage counts each task once."""
    for event in history.events["final_fleet"]:
        for cell in event["cells"]:
            if (
                cell.get("jobCount")
                or cell.get("moveCount")
                or cell.get("reservedPowerWatts") != cell.get("safetyPowerWatts")
            ):
                yield f"{cell['name']} is not idle: {cell}"
        counts = Counter((task["tenant"], task["state"]) for task in history.final_tasks.values())
        for usage in event["usage"]:
            for state in ("succeeded", "failed", "cancelled", "rejected"):
                actual = get_number(usage, f"{state}Tasks")
                expected = counts[usage["tenant"], f"TASK_STATE_{state.upper()}"]
                if actual != expected:
                    yield f"{usage['tenant']}: usage has {actual} {state} tasks, expected {expected}"


def check_overload(history: History) -> Violations:
    """A flood leaves other tenants 90% of their answers, and has no effect 10 s after its end."""
    submissions = [
        call for call in history.list_method_calls("TaskService/SubmitTask") if call["tenant"] != COUNT_TENANT
    ]
    refused = [call for call in submissions if call["code"] == "resource_exhausted"]
    floods = history.events["flood"]
    for flood in floods:
        is_during = [flood["start"] <= call["start"] <= flood["time"] for call in submissions]
        during = list(compress(submissions, is_during))
        codes = [call["code"] for call in during if call["request"].get("tenant") != FLOODING_TENANT]
        if codes.count("resource_exhausted") > len(codes) / 10:
            yield f"the flood at {flood['start']} left other tenants with {dict(Counter(codes))}"
    for call in refused:
        is_excused = any(f["start"] <= call["time"] <= f["time"] + OVERLOAD_RECOVERY_SECONDS for f in floods)
        if not is_excused and not history.is_in_outage(call["time"]):
            yield f"a submission at {call['start']} was refused without a flood: {call['message']}"


def check_access(history: History) -> Violations:
    """Each server accepts exactly the valid tokens, and a tenant reads no task of another."""
    return history.find_failed_probes("access")


def is_restore_error(event: Json, lost_keys: set[Key]) -> bool:
    """Reports whether an error is an expired cursor, or is about a task or an input that a restore has forgotten."""
    request_id = event["key"][1] if "key" in event else event.get("request", {}).get("requestId")
    message = event.get("message", "")
    is_about_lost_task = any(lost_id == request_id or f'"{lost_id}"' in message for _, lost_id in lost_keys)
    is_missing = event["code"] in ("not_found", "invalid_argument") and (is_about_lost_task or "artifact" in message)
    return is_missing or event["code"] == "out_of_range"


def check_errors(history: History) -> Violations:
    """Every error is one that docs/api.md gives for its cause, and every operator's command succeeds."""
    lost_keys = find_lost_keys(history)
    for event in history.events["call"] + history.events["stream_error"]:
        is_key_retired = any(
            step["start"] <= event["time"] <= step["time"] for step in history.events["key_retirement"]
        )
        if event["method"] == "WatchTasks" and event["code"] == "unauthenticated" and is_key_retired:
            continue
        if event["code"] in {"ok", *RETRYABLE_CODES, *EXPECTED_CODES.get(event["method"], ())}:
            continue
        if not (history.events["restore"] and is_restore_error(event, lost_keys)):
            yield f"{event['method']} at {event['time']}: {event['message']}"
    for event in history.events["command"]:
        if event["exit_code"] != 0:
            yield f"{event['arguments']} exited with {event['exit_code']}: {event['stderr']}"


def check_recovery(history: History) -> Violations:
    """After each fault, every replica, cell and request ID returns to service by itself, and no process crashes."""
    for event in history.events["fault"]:
        if not event["is_recovered"] or event["exited"]:
            yield f"after {event['name']}: is_recovered={event['is_recovered']}, exited={event['exited']}"
    for event in history.events["last_attempt"]:
        if event["code"] in RETRYABLE_CODES:
            yield f"{event['key']} still gets {event['code']} after the faults"
    if not history.events["final_fleet"]:
        yield "the final state could not be read"
