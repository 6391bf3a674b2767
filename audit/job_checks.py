"""The promises about checkpoints, outputs and results."""

import hashlib
import json
from itertools import pairwise

from api import Json
from history import GRACE_SECONDS, History, Key, Violations, get_key, get_number, get_platform, parse_time

# These fail only a minority of the servers.
MINORITY_FAULT_NAMES = {"kill_servers", "pause_servers", "pause_each_server", "roll_back_servers", "corrupt_server"}


def compute_digest(text: str) -> str:
    return hashlib.sha256(text.encode()).hexdigest()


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
            if version[0] != get_number(old, "epoch") and version not in list_point_versions(old):
                yield f"{key}: checkpoint {version} committed in epoch {old.get('epoch')}"
            holders = set(new["checkpoint"].get("holders", []))
            platforms = set(map(get_platform, holders))
            if get_number(new["spec"], "stateBytes") and (len(holders) < 3 or len(platforms) < 2):
                yield f"{key}: checkpoint {version} has the holders {sorted(holders)}"


def list_point_versions(task: Json) -> list[tuple[int, int]]:
    return [(get_number(point, "epoch"), get_number(point, "sequence")) for point in task.get("recoveryPoints", [])]


def check_recovery_points(history: History) -> Violations:
    """P3: points follow the checkpoint, come from the last instance, commit nothing, and never return once gone."""
    for key, revisions in history.revisions.items():
        last_epochs: set[int] = set()
        for old, new in pairwise(revisions):
            # An instance that only collects a result has neither power nor grants.
            dispatch = old.get("dispatch", {})
            if old["state"] != "TASK_STATE_PENDING" and (
                "reservation" in old or "lease" in old or "resetEpoch" in dispatch
            ):
                last_epochs = {
                    get_number(old, "epoch"),
                    get_number(dispatch, "resetEpoch"),
                    get_number(dispatch, "handoffEpoch"),
                }
            fenced_epochs = {epoch for epoch in last_epochs if epoch < get_number(new, "epoch")}
            chain = [get_checkpoint_version(new), *list_point_versions(new)]
            if chain != sorted(set(chain)):
                yield f"{key}: revision {new['revision']} has the checkpoint and recovery points {chain}"
            last_version = max([get_checkpoint_version(old), *list_point_versions(old)])
            for version in sorted(set(chain[1:]) - set(list_point_versions(old))):
                if version[0] not in {get_number(old, "epoch"), *fenced_epochs} or version < last_version:
                    yield f"{key}: recovery point {version} follows {last_version} in epoch {old.get('epoch')}"
            old_count, count = (get_number(task.get("checkpoint", {}), "outputCount") for task in (old, new))
            if chain[0] == get_checkpoint_version(old) and count != old_count:
                yield f"{key}: revision {new['revision']} commits outputs without a checkpoint"


def check_resume_points(history: History) -> Violations:
    """P3: an instance restores the last recovery point, or else the checkpoint, that came with its epoch."""
    issuers: dict[tuple[Key, str], Json] = {}
    for key, tasks in history.revisions.items():
        for old, new in pairwise(tasks):
            if new.get("epoch") != old.get("epoch") and new["state"] != "TASK_STATE_PENDING":
                issuers.setdefault((key, new.get("epoch", "")), new)
    for event in (event for batch in history.events["job_events"] for event in batch["events"]):
        issuer = issuers.get((get_key(event), event["epoch"]))
        if issuer and event["kind"] == "JOB_EVENT_KIND_STARTED":
            expected = max([get_checkpoint_version(issuer), *list_point_versions(issuer)])
            if get_number(event, "checkpointVersion") != expected[1]:
                yield f"{get_key(event)}: epoch {event['epoch']} did not resume from {expected}"


def list_grants(task: Json) -> list[tuple[str | None, str | None]]:
    """Returns the epochs under which a revision lets the job run, each with its cell."""
    dispatch = task.get("dispatch", {})
    return [
        (task.get("epoch"), task.get("cell")),
        (dispatch.get("resetEpoch"), task.get("cell")),
        (dispatch.get("handoffEpoch"), dispatch.get("partnerCell")),
    ]


def check_instances(history: History) -> Violations:
    """P3: an instance starts once, on the cell of its epoch. Its start and exit outlive a broken sensor stream."""
    issued = {
        (key, *grant) for key, tasks in history.revisions.items() for task in tasks for grant in list_grants(task)
    }
    reported: dict[tuple[Key, str, str], Json] = {}
    for event in (event for batch in history.events["job_events"] for event in batch["events"]):
        key, kind = get_key(event), event["kind"].removeprefix("JOB_EVENT_KIND_")
        if (key, event["epoch"], event["cell"]) not in issued:
            yield f"{key}: epoch {event['epoch']} was not issued to {event['cell']}"
        if reported.setdefault((key, event["epoch"], kind), event) != event and kind == "STARTED":
            yield f"{key}: epoch {event['epoch']} started twice"
    for breaks in history.events["sensor_breaks"]:
        for key, task in history.final_tasks.items():
            if task["state"] != "TASK_STATE_SUCCEEDED":
                continue
            is_within = (
                breaks["start"] < parse_time(task["startedAt"]) < parse_time(task["finishedAt"]) < breaks["time"]
            )
            if is_within and not all((key, task["epoch"], kind) in reported for kind in ("STARTED", "EXITED")):
                yield f"{key}: the start or exit of epoch {task['epoch']} was lost with a sensor stream"


def check_restarts(history: History) -> Violations:
    """The failure of a minority of the servers restarts no job."""
    faults = [fault for fault in history.events["fault"] if fault["name"] in MINORITY_FAULT_NAMES]
    for event in history.events["final_task"]:
        for decision in (
            decision for decision in event["decisions"] if decision["reason"].get("code") == "REASON_CODE_CELL_LOST"
        ):
            for fault in faults:
                if fault["start"] <= parse_time(decision["decidedAt"]) <= fault["time"]:
                    yield f"{get_key(event['task'])} restarted at {decision['decidedAt']}, during {fault['name']}"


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
        step_count = get_number(labels, "step_count")
        has_succeeded = task["state"] == "TASK_STATE_SUCCEEDED"
        if "results" in labels:
            expected = labels["results"].split()[get_number(task["spec"].get("array", {}), "index")]
            digests = {name: compute_digest(text)[: len(expected)] for name, text in outputs.items()}
            if digests != ({"result": expected} if has_succeeded else {}):
                yield f"{key}: the outputs are {outputs}, expected a result with the digest {expected}"
        elif labels["job"] == "fold":
            expected = labels["input"]
            for _ in range(step_count):
                expected = compute_digest(expected)
            if outputs != ({"result": expected} if has_succeeded else {}):
                yield f"{key}: the outputs are {outputs}, expected result={expected}"
        elif not is_chain_intact([outputs[name] for name in sorted(outputs)]):
            yield f"{key}: the chain of outputs is broken"
        elif has_succeeded and step_count not in (0, len(outputs)):
            yield f"{key}: succeeded with {len(outputs)} of {step_count} outputs"


def check_job_limits(history: History) -> Violations:
    """A job that exceeds its memory or its state fails, with the name of that limit."""
    for key, task in history.final_tasks.items():
        limit = task["spec"]["labels"].get("limit")
        if limit and (task["state"] != "TASK_STATE_FAILED" or limit not in task.get("failure", "")):
            yield f"{key} exceeded its {limit}, and is {task['state']}: {task.get('failure')}"


def check_suspensions(history: History) -> Violations:
    """P2: by its own clock, no program runs once every limit has been below the safety share for 5 s."""
    for event in history.events["results"]:
        times = [float(line.split()[1]) for line in event["log"].split("\n")[:-1] if line.startswith("ran ")]
        for cut in history.events["full_cut"]:
            if any(cut["start"] + GRACE_SECONDS < time < cut["time"] for time in times):
                yield f"{event['key']} ran during the cut at {cut['start']}"
