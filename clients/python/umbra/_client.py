"""The public client."""

import hashlib
import json
import math
import os
import time
import warnings
from base64 import b64decode
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from itertools import chain
from pathlib import Path
from typing import Literal, Self, TypeVar
from urllib.parse import quote

from umbra._batch import list_units, order_by_dependencies, pack_batches, submit_batch
from umbra._model import (
    Decision,
    Message,
    Outcome,
    Priority,
    Task,
    TaskSpec,
    TaskState,
    WaitTimeoutError,
    format_duration,
    format_time,
    list_strings,
)
from umbra._transfer import (
    TRANSFER_SILENCE_SECONDS,
    ProgressCallback,
    download_artifact,
    download_files,
    upload_directory,
    upload_file,
)
from umbra._transport import Transport, UmbraError
from umbra._watch import Watch

Item = TypeVar("Item")
Result = TypeVar("Result")
StrPath = str | os.PathLike[str]

DEVELOPMENT_TENANT = "example"
MAX_CONCURRENT_CALLS = 16
MAX_WATCHED_IDS = 100
PAGE_SIZE = 1000
# A server answers a call about many tasks only when it has handled them all.
BULK_SILENCE_SECONDS = 20
MAX_FILE_NAME_BYTES = 255


def map_concurrently(function: Callable[[Item], Result], items: Iterable[Item]) -> list[Result]:
    """Return the results in order. No call begins after one has failed."""
    errors: list[Exception] = []

    def call_function(item: Item) -> Result:
        if errors:
            raise errors[0]
        try:
            return function(item)
        except Exception as error:
            errors.append(error)
            raise

    executor = ThreadPoolExecutor(MAX_CONCURRENT_CALLS)
    try:
        return list(executor.map(call_function, items))
    finally:
        executor.shutdown(cancel_futures=True)


def format_directory_name(request_id: str) -> str:
    """Escape request_id. A name that would be too long ends in "%-", which no other has, and the ID's digest."""
    name = quote(request_id, safe="") if request_id.strip(".") else request_id.replace(".", "%2E")
    suffix = f"%-{hashlib.sha256(request_id.encode()).hexdigest()}"
    return name if len(name) <= MAX_FILE_NAME_BYTES else name[: MAX_FILE_NAME_BYTES - len(suffix)] + suffix


def compute_deadline(timeout: float | None) -> float:
    return math.inf if timeout is None else time.monotonic() + timeout


class Client:
    """Calls a cluster for one tenant. It is safe to share between threads, and to use after a fork.

    Every call fails over among the servers, and is retried for retry_timeout seconds while the cluster is
    unavailable. Other failures raise UmbraError at once. tenant is needed only with an operator's token.
    """

    def __init__(
        self, endpoints: Sequence[str], ca_file: StrPath, token: str, *, tenant: str = "", retry_timeout: float = 30
    ) -> None:
        self._transport = Transport(list_strings("endpoints", endpoints), Path(ca_file), token, retry_timeout)
        self._tenant = tenant

    @classmethod
    def from_config(cls, path: StrPath | None = None, *, tenant: str = "", retry_timeout: float = 30) -> Self:
        """Read a configuration file, by default $UMBRA_CONFIG. $UMBRA_TOKEN replaces its token."""
        if not (path := path or os.environ.get("UMBRA_CONFIG")):
            raise ValueError("path is missing and UMBRA_CONFIG is not set")
        try:
            config = json.loads(Path(path).read_bytes())
            endpoints, ca_file = config["endpoints"], Path(path).parent / config["ca_file"]
        except (ValueError, KeyError, TypeError) as error:
            raise ValueError(f"{path} is not a JSON object with endpoints and ca_file: {error}") from error
        tenant, tenant_tokens = tenant or os.environ.get("UMBRA_TENANT", ""), config.get("tenant_tokens") or {}
        token = os.environ.get("UMBRA_TOKEN") or tenant_tokens.get(tenant) or config.get("token")
        if not token and not tenant and (len(tenant_tokens) == 1 or DEVELOPMENT_TENANT in tenant_tokens):
            tenant = DEVELOPMENT_TENANT if DEVELOPMENT_TENANT in tenant_tokens else next(iter(tenant_tokens))
        if not (token := token or tenant_tokens.get(tenant) or config.get("operator_token")):
            raise ValueError(f"{path} has no token for the tenant {tenant!r}, and UMBRA_TOKEN is not set")
        return cls(endpoints, ca_file, token, tenant=tenant, retry_timeout=retry_timeout)

    def close(self) -> None:
        self._transport.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _get_key(self, request_id: str) -> Message:
        return {"tenant": self._tenant, "requestId": request_id}

    def submit(self, request_id: str, spec: TaskSpec) -> Task:
        """Return the task with its decision, which may be a rejection. The same request_id and spec are a retry."""
        request = self._get_key(request_id) | {"spec": spec.to_message()}
        return Task.from_message(self._transport.call("TaskService/SubmitTask", request)["task"])

    def submit_many(self, specs: Mapping[str, TaskSpec]) -> dict[str, Task | UmbraError]:
        """Submit in concurrent batches, and return each request ID's task or the error that refused it.

        A task is submitted after those that it depends on, and a cycle raises ValueError. It raises UmbraError
        if the cluster stays unavailable. Calling it again with the same specs is safe.
        """
        independent_ids, dependent_ids = order_by_dependencies(specs)
        requests = [self._get_key(key) | {"spec": specs[key].to_message()} for key in independent_ids + dependent_ids]
        units, independent_set = list_units(requests), set(independent_ids)
        concurrent_count = sum(unit[0]["requestId"] in independent_set for unit in units)
        # A value that JSON cannot hold raises here, before any task is submitted.
        first_batches = list(pack_batches(units[:concurrent_count]))
        later_batches = list(pack_batches(units[concurrent_count:]))
        concurrency = min(len(first_batches), MAX_CONCURRENT_CALLS)
        batches = map_concurrently(lambda batch: submit_batch(self._transport, batch, concurrency), first_batches)
        batches += [submit_batch(self._transport, batch) for batch in later_batches]
        request_ids = (request["requestId"] for request in chain.from_iterable(units))
        results: dict[str, Task | UmbraError] = dict(zip(request_ids, chain.from_iterable(batches), strict=True))
        # A batch's results omit the spec, which an update or a requeue may have changed.
        changed_ids = [key for key, task in results.items() if isinstance(task, Task) and task.decision.version > 1]
        results |= zip(changed_ids, map_concurrently(self.get_task, changed_ids), strict=True)
        return {request_id: results[request_id] for request_id in specs}

    def submit_array(self, request_id: str, spec: TaskSpec, size: int) -> list[str]:
        """Submit size tasks with one spec, and return their request IDs, which are request_id-0 and so on.

        Each job gets its index as UMBRA_ARRAY_INDEX. The group defaults to request_id. Rejections cause a warning.
        """
        request = self._get_key(request_id) | {"spec": spec.to_message(), "size": size}
        response = self._transport.call("TaskService/SubmitTaskArray", request, BULK_SILENCE_SECONDS)
        if rejected_count := response.get("rejectedCount"):
            reason = Task.from_message(response["firstRejected"]).decision.reason.message
            warnings.warn(f"{rejected_count} of {size} tasks were rejected: {reason}", stacklevel=2)
        return [f"{request_id}-{index}" for index in range(size)]

    def plan(self, spec: TaskSpec) -> Decision:
        """Return the decision that spec would get now, and submit nothing."""
        response = self._transport.call("TaskService/PlanTask", {"tenant": self._tenant, "spec": spec.to_message()})
        return Decision.from_message(response["decision"])

    def get_task(self, request_id: str) -> Task:
        return Task.from_message(self._transport.call("TaskService/GetTask", self._get_key(request_id))["task"])

    def explain(self, request_id: str) -> Decision:
        """Return what a task waits for now, and when it is expected to run."""
        response = self._transport.call("TaskService/ExplainTask", self._get_key(request_id))
        return Decision.from_message(response["outlook"])

    def cancel(self, request_id: str) -> Task:
        return Task.from_message(self._transport.call("TaskService/CancelTask", self._get_key(request_id))["task"])

    def cancel_all(self, *, group: str = "", labels: Mapping[str, str] | None = None) -> int:
        """Cancel the unfinished tasks that match both arguments, and return their number. None of them starts again."""
        request = {"tenant": self._tenant, "group": group, "labels": dict(labels or {})}
        response = self._transport.call("TaskService/CancelTasks", request, BULK_SILENCE_SECONDS)
        return int(response.get("cancelledCount", 0))

    def update(
        self,
        request_id: str,
        *,
        deadline: datetime | timedelta | None = None,
        priority: Priority | None = None,
        max_duration: timedelta | None = None,
    ) -> Task:
        """Change an unfinished task, and return it with its new decision. A timedelta deadline counts from now."""
        return self._amend_task("UpdateTask", request_id, deadline, priority, max_duration, {})

    def requeue(
        self,
        request_id: str,
        *,
        deadline: datetime | timedelta | None = None,
        priority: Priority | None = None,
        max_duration: timedelta | None = None,
        power_watts: float | None = None,
        memory_bytes: int | None = None,
        state_bytes: int | None = None,
    ) -> Task:
        """Continue a failed or rejected task from its last checkpoint, with the changes of update or another size."""
        size = {"powerWatts": power_watts, "memoryBytes": memory_bytes, "stateBytes": state_bytes}
        return self._amend_task("RequeueTask", request_id, deadline, priority, max_duration, size)

    def _amend_task(
        self,
        method: str,
        request_id: str,
        deadline: datetime | timedelta | None,
        priority: Priority | None,
        max_duration: timedelta | None,
        size: Message,
    ) -> Task:
        changes = {
            "deadline": format_time("deadline", deadline, datetime.now(UTC)),
            "priority": priority,
            "maxDuration": format_duration(max_duration),
        }
        request = self._get_key(request_id) | {"changes": changes | size}
        return Task.from_message(self._transport.call(f"TaskService/{method}", request)["task"])

    def list_decisions(self, request_id: str) -> list[Decision]:
        """Return a task's decisions, oldest first."""
        response = self._transport.call("TaskService/ListDecisions", self._get_key(request_id))
        return [Decision.from_message(decision) for decision in response.get("decisions", [])]

    def list_tasks(
        self,
        *,
        group: str = "",
        labels: Mapping[str, str] | None = None,
        states: Sequence[TaskState] = (),
        outcomes: Sequence[Outcome] = (),
    ) -> Iterator[Task]:
        """Yield the tasks that match every argument."""
        task_filter: Message = {"tenant": self._tenant, "labels": dict(labels or {})}
        task_filter |= {"states": list_strings("states", states), "outcomes": list_strings("outcomes", outcomes)}
        return self._list_matching_tasks(task_filter | ({"group": group} if group else {}))

    def _list_matching_tasks(self, task_filter: Message, deadline: float = math.inf) -> Iterator[Task]:
        request = {"filter": task_filter, "pageSize": PAGE_SIZE}
        return map(Task.from_message, self._list_items("TaskService/ListTasks", request, "tasks", deadline))

    def _list_items(self, method: str, request: Message, key: str, deadline: float = math.inf) -> Iterator[Message]:
        page_token = ""
        while True:
            page = self._transport.call(method, request | {"pageToken": page_token}, deadline=deadline)
            yield from page.get(key, [])
            if not (page_token := page.get("nextPageToken", "")):
                return

    def _list_request_ids(self, group: str, labels: Mapping[str, str] | None, deadline: float = math.inf) -> list[str]:
        """Return the request IDs of the matching tasks, of which there must be one."""
        task_filter = {"tenant": self._tenant, "labels": dict(labels or {})} | ({"group": group} if group else {})
        if not (request_ids := [task.request_id for task in self._list_matching_tasks(task_filter, deadline)]):
            raise UmbraError("not_found", f"no task has group={group!r} and labels={labels!r}")
        return request_ids

    def watch(
        self, *, request_ids: Sequence[str] = (), labels: Mapping[str, str] | None = None, cursor: str = ""
    ) -> Watch:
        """Return the changes to the matching tasks from cursor on, or else from this call on."""
        task_filter: Message = {"requestIds": list_strings("request_ids", request_ids), "labels": dict(labels or {})}
        return Watch(self._transport, task_filter | {"tenant": self._tenant}, cursor)

    def wait(
        self, request_id: str, *, timeout: float | None = None, on_change: Callable[[Task], None] | None = None
    ) -> Task:
        """Return the task once it has finished, in any way. See wait_many."""
        return self.wait_many([request_id], timeout=timeout, on_change=on_change)[request_id]

    def wait_many(
        self,
        request_ids: Sequence[str],
        *,
        timeout: float | None = None,
        on_change: Callable[[Task], None] | None = None,
    ) -> dict[str, Task]:
        """Return the tasks once all have finished, or raise WaitTimeoutError after timeout seconds.

        on_change receives each task's present state and then each newer one, in order. A task that is requeued
        meanwhile is unfinished again.
        """
        return self._wait_until(list_strings("request_ids", request_ids), compute_deadline(timeout), on_change)

    def _wait_until(
        self, request_ids: list[str], deadline: float, on_change: Callable[[Task], None] | None
    ) -> dict[str, Task]:
        unfinished_ids = set(request_ids)
        latest: dict[str, Task] = {}
        try:
            for batch in self._follow_tasks(list(unfinished_ids), unfinished_ids, deadline):
                for task in batch:
                    previous = latest.get(task.request_id)
                    if task.revision > previous.revision if previous else task.request_id in unfinished_ids:
                        latest[task.request_id] = task
                        if task.state.is_final:
                            unfinished_ids.discard(task.request_id)
                        else:
                            unfinished_ids.add(task.request_id)
                        if on_change:
                            on_change(task)
                if not unfinished_ids and not self._has_unseen_requeue(latest, deadline):
                    break
                if time.monotonic() > deadline:
                    raise TimeoutError(f"{len(unfinished_ids)} tasks are unfinished after the timeout")
        except TimeoutError as error:
            raise WaitTimeoutError(str(error), latest) from error
        return {request_id: latest[request_id] for request_id in request_ids}

    def _has_unseen_requeue(self, finished: dict[str, Task], deadline: float) -> bool:
        """Read the failed and rejected tasks again, since a watch does not order the changes of different shards."""
        states = (TaskState.FAILED, TaskState.REJECTED)
        request_ids = [request_id for request_id, task in finished.items() if task.state in states]
        if len(finished) == 1 or not request_ids:
            return False
        try:
            tasks = self._read_tasks(request_ids, set(), deadline)
        except (UmbraError, TimeoutError):
            return False  # The outage of a shard does not withhold the results that the watch has delivered.
        return any(task.revision > finished[task.request_id].revision for task in tasks)

    def wait_all(
        self,
        *,
        group: str = "",
        labels: Mapping[str, str] | None = None,
        timeout: float | None = None,
        on_change: Callable[[Task], None] | None = None,
    ) -> dict[str, Task]:
        """Call wait_many for the tasks that match group and labels now. It raises UmbraError if there is none."""
        deadline = compute_deadline(timeout)
        return self._wait_until(self._list_request_ids(group, labels, deadline), deadline, on_change)

    def _follow_tasks(self, request_ids: list[str], unfinished_ids: set[str], deadline: float) -> Iterator[list[Task]]:
        """Yield the tasks' present states and then their changes, and start again if the cursor expires."""
        task_filter = {"tenant": self._tenant, "requestIds": request_ids if len(request_ids) <= MAX_WATCHED_IDS else []}
        while True:
            try:
                with Watch(self._transport, task_filter, "", deadline) as watch:
                    # The reads follow the first cursor, so no change falls between them and the watch.
                    yield self._read_tasks(request_ids, unfinished_ids, deadline)
                    yield from watch.iterate_batches()
            except UmbraError as error:
                if error.code != "out_of_range":
                    raise

    def _read_tasks(self, request_ids: list[str], unfinished_ids: set[str], deadline: float) -> list[Task]:
        """Return the tasks in any order. A list needs every shard, so a few tasks are read one by one."""

        def read_task(request_id: str) -> list[Task]:
            try:
                response = self._transport.call("TaskService/GetTask", self._get_key(request_id), deadline=deadline)
            except UmbraError as error:
                if error.code == "not_found" and request_id not in unfinished_ids:
                    return []  # Its retention has ended.
                raise
            return [Task.from_message(response["task"])]

        tasks: list[Task] = []
        if len(request_ids) > MAX_WATCHED_IDS:
            # GetTask refuses an operator's token without a tenant, for which a list and a watch mix all tenants' tasks.
            tasks += read_task(request_ids[0])
            for start in range(0, len(request_ids), PAGE_SIZE):
                task_filter = {"tenant": self._tenant, "requestIds": request_ids[start : start + PAGE_SIZE]}
                tasks += self._list_matching_tasks(task_filter, deadline)
        unread_ids = set(request_ids) - {task.request_id for task in tasks}
        return [*tasks, *chain.from_iterable(map_concurrently(read_task, unread_ids))]

    def create_schedule(
        self,
        name: str,
        specs: Mapping[str, TaskSpec],
        *,
        cron: str = "",
        time_zone: str = "",
        catch_up: Literal["all", "latest", "none"] | None = None,
        orbit_platform: str = "",
        artifact_labels: Mapping[str, str] | None = None,
        overlap: Literal["allow", "skip", "wait"] = "allow",
        replace: bool = False,
    ) -> Message:
        """Submit specs by cron, once an orbit, or for each artifact with labels, and return the schedule's JSON.

        The times of a spec are timedeltas from the start of a run. The input "$artifact" is the one that has arrived.
        """
        trigger = {
            "cron": cron,
            "timeZone": time_zone,
            "catchUp": catch_up and f"CATCH_UP_POLICY_{catch_up.upper()}",
            "orbitPlatform": orbit_platform,
            "artifactLabels": dict(artifact_labels or {}),
        }
        tasks = [{"requestId": request_id} | spec.to_scheduled_message() for request_id, spec in specs.items()]
        schedule = {"name": name, "trigger": trigger, "overlap": f"OVERLAP_POLICY_{overlap.upper()}", "tasks": tasks}
        request = {"tenant": self._tenant, "schedule": schedule, "replace": replace}
        created: Message = self._transport.call("ScheduleService/CreateSchedule", request)["schedule"]
        return created

    def list_schedules(self) -> list[Message]:
        """Return the API's JSON of each schedule, with its last runs."""
        return list(
            self._transport.call("ScheduleService/ListSchedules", {"tenant": self._tenant}).get("schedules", [])
        )

    def delete_schedule(self, name: str) -> None:
        """Delete a schedule. The tasks that it has submitted continue."""
        self._transport.call("ScheduleService/DeleteSchedule", {"tenant": self._tenant, "name": name})

    def create_webhook(
        self, name: str, url: str, *, states: Sequence[TaskState] = (), labels: Mapping[str, str] | None = None
    ) -> str:
        """Post an event to url whenever a matching task finishes, and return the secret of the signatures."""
        webhook = {"name": name, "url": url, "states": list_strings("states", states), "labels": dict(labels or {})}
        response = self._transport.call("WebhookService/CreateWebhook", {"tenant": self._tenant, "webhook": webhook})
        return str(response["secret"])

    def list_webhooks(self) -> list[Message]:
        """Return the API's JSON of each webhook, with the error of its deliveries."""
        return list(self._transport.call("WebhookService/ListWebhooks", {"tenant": self._tenant}).get("webhooks", []))

    def delete_webhook(self, name: str) -> None:
        """Delete a webhook with its undelivered events."""
        self._transport.call("WebhookService/DeleteWebhook", {"tenant": self._tenant, "name": name})

    def get_run_defaults(self) -> Message:
        """Return the API's JSON of the defaults that `umbra tenant defaults` has set for `umbra run` and Executor."""
        response = self._transport.call("TenantService/GetRunDefaults", {"tenant": self._tenant})
        return dict(response.get("defaults", {}))

    def list_platforms(self) -> list[Message]:
        """Return the API's JSON of each platform: its cells' labels and devices, its next eclipse and link gap."""
        return list(self._list_items("PlatformService/ListPlatforms", {}, "platforms"))

    def get_cell(self, cell: str) -> Message:
        """Return the API's JSON of a cell. This and the other calls on cells need an operator's token."""
        message: Message = self._transport.call("FleetService/GetCell", {"cell": cell})["cell"]
        return message

    def cordon_cell(self, cell: str) -> None:
        """Start no more jobs on the cell, and leave its running jobs there."""
        self._transport.call("FleetService/CordonCell", {"cell": cell})

    def drain_cell(self, cell: str) -> None:
        """Start to move the cell's jobs and copies to other cells."""
        self._transport.call("FleetService/DrainCell", {"cell": cell})

    def restore_cell(self, cell: str) -> None:
        """End a cordon or a drain."""
        self._transport.call("FleetService/RestoreCell", {"cell": cell})

    def retire_cell(self, cell: str, *, discard_staged_files: bool = False) -> None:
        """Remove a dead cell from the fleet. discard_staged_files gives up its unfinished ingests."""
        self._transport.call("FleetService/RetireCell", {"cell": cell, "discardStagedFiles": discard_staged_files})

    def schedule_maintenance(self, cell: str, start: datetime | timedelta, end: datetime | timedelta) -> None:
        """Book a window in which the cell runs no job. A timedelta counts from now."""
        now = datetime.now(UTC)
        window = {"start": format_time("start", start, now), "end": format_time("end", end, now)}
        self._transport.call("FleetService/ScheduleMaintenance", {"cell": cell, "window": window})

    def cancel_maintenance(self, cell: str) -> None:
        """Remove all of the cell's maintenance windows."""
        self._transport.call("FleetService/CancelMaintenance", {"cell": cell})

    def set_link_plan(
        self,
        platform: str,
        *,
        ground_link: Iterable[tuple[datetime | timedelta, float]] = (),
        crosslink: Iterable[tuple[datetime | timedelta, float]] = (),
    ) -> None:
        """Replace a platform's link plan with steps of (start, bits per second). A timedelta counts from now."""
        now = datetime.now(UTC)
        links = {
            name: [
                {"start": format_time("start", start, now), "bitsPerSecond": math.ceil(rate)} for start, rate in steps
            ]
            for name, steps in [("groundLink", ground_link), ("crosslink", crosslink)]
        }
        self._transport.call("FleetService/SetLinkPlan", {"platform": platform, **links})

    def get_link_plan(self, platform: str) -> Message:
        """Return a platform's link plan, as the API encodes it."""
        plan: Message = self._transport.call("FleetService/ListLinkPlans", {"platform": platform})["plans"][0]
        return plan

    def upload(
        self,
        path: StrPath,
        name: str | None = None,
        *,
        labels: Mapping[str, str] | None = None,
        on_progress: ProgressCallback | None = None,
    ) -> str:
        """Store a file or a directory as an artifact, and return its name once it is replicated.

        It continues an earlier upload. labels select the schedules that the artifact triggers.
        """
        name = name or Path(path).absolute().name
        upload = upload_directory if Path(path).is_dir() else upload_file
        upload(self._transport, {"tenant": self._tenant, "name": name}, Path(path), dict(labels or {}), on_progress)
        return name

    def list_artifacts(self) -> dict[str, int]:
        """Return the size in bytes of each artifact, by name. That includes unfinished uploads."""
        artifacts = self._list_items("ArtifactService/ListArtifacts", {"tenant": self._tenant}, "artifacts")
        return {artifact["name"]: int(artifact.get("sizeBytes", 0)) for artifact in artifacts}

    def download_artifact(self, name: str, path: StrPath) -> Path:
        """Write an artifact to path once it matches its digest. A directory arrives as a tar archive."""
        download_artifact(self._transport, {"tenant": self._tenant, "name": name}, Path(path))
        return Path(path)

    def delete_artifact(self, name: str) -> None:
        """Delete an artifact that no unfinished task needs."""
        key = {"tenant": self._tenant, "name": name}
        # With the generation, an attempt that arrives late deletes no later upload.
        generation = self._transport.call("ArtifactService/GetArtifact", key)["artifact"].get("generation", 0)
        self._transport.call("ArtifactService/DeleteArtifact", {**key, "generation": generation})

    def list_outputs(self, request_id: str, *, checkpoint_state: bool = False) -> dict[str, int]:
        """Return the size in bytes of each committed output, by name.

        checkpoint_state selects the files of the last checkpoint of a task that failed or was rejected instead.
        """
        key = self._get_key(request_id) | ({"checkpointState": True} if checkpoint_state else {})
        return self._list_entries(key, {})

    def _list_entries(self, key: Message, options: Message) -> dict[str, int]:
        """Return the sizes in every page of ListOutputs."""
        request = key | {"afterName": ""} | options
        sizes: dict[str, int] = {}
        while True:
            page = self._transport.call("OutputService/ListOutputs", request, TRANSFER_SILENCE_SECONDS)
            sizes |= {output["name"]: int(output.get("sizeBytes", 0)) for output in page.get("outputs", [])}
            if not page.get("hasMore"):
                return sizes
            request["afterName"] = page["outputs"][-1]["name"]

    def download_outputs(self, request_id: str, directory: StrPath, *, checkpoint_state: bool = False) -> list[Path]:
        """Write the committed outputs below directory, replacing files of the same names, and return their paths.

        A file appears only once it matches its digest. Calls may overlap, also across processes.
        Empty directories are created, and not returned.
        checkpoint_state is as in list_outputs.
        """
        key = self._get_key(request_id) | ({"checkpointState": True} if checkpoint_state else {})
        sizes = self._list_entries(key, {"includeEmptyDirectories": True})
        return download_files(self._transport, key, sizes, Path(directory))

    def download_failure_files(self, request_id: str, directory: StrPath) -> list[Path]:
        """Like download_outputs, for the files that a failed task has kept by its failure_paths."""
        key = self._get_key(request_id) | {"failureFiles": True}
        return download_files(self._transport, key, self._list_entries(key, {}), Path(directory))

    def download_all_outputs(
        self, directory: StrPath, *, group: str = "", labels: Mapping[str, str] | None = None
    ) -> dict[str, list[Path]]:
        """Call download_outputs for each matching task, into a directory named after its URL-encoded request ID.

        It raises UmbraError if no task matches.
        """

        def download_task(request_id: str) -> list[Path]:
            return self.download_outputs(request_id, Path(directory, format_directory_name(request_id)))

        request_ids = self._list_request_ids(group, labels)
        return dict(zip(request_ids, map_concurrently(download_task, request_ids), strict=True))

    def read_logs(
        self, request_id: str, *, follow: bool = False
    ) -> Iterator[tuple[Literal["stdout", "stderr"], bytes]]:
        """Yield the pieces of a job's two output streams. With follow, continue until the task has finished.

        Logs that were lost with a cell, or are no longer kept, cause a warning.
        """
        request = self._get_key(request_id) | {"follow": follow}
        for response in self._transport.stream("OutputService/ReadLogs", lambda: request, TRANSFER_SILENCE_SECONDS):
            if "loss" in response:
                warnings.warn(response["loss"], stacklevel=2)
            if "stream" in response:
                name: Literal["stdout", "stderr"] = "stdout" if response["stream"] == "LOG_STREAM_STDOUT" else "stderr"
                request[f"{name}Position"] = response.get("end")
                if "droppedBytes" in response:
                    warnings.warn(f"{response['droppedBytes']} bytes of {name} are no longer kept", stacklevel=2)
                yield name, b64decode(response.get("data", ""))
