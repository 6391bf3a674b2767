"""The public client."""

import json
import os
import time
import warnings
from base64 import b64decode
from collections.abc import Callable, Generator, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import chain
from pathlib import Path
from typing import Literal, Self, TypeVar

from umbra._batch import split_into_batches, submit_batch
from umbra._model import Decision, Message, Outcome, Task, TaskSpec, TaskState, list_strings
from umbra._transfer import (
    TRANSFER_SILENCE_SECONDS,
    ProgressCallback,
    download_output,
    resolve_output_path,
    upload_directory,
    upload_file,
)
from umbra._transport import Transport, UmbraError

Item = TypeVar("Item")
Result = TypeVar("Result")
StrPath = str | os.PathLike[str]

DEVELOPMENT_TENANT = "example"
MAX_CONCURRENT_CALLS = 16
MAX_WATCHED_IDS = 100
PAGE_SIZE = 1000
# A server sends an empty response on an idle watch about once a second.
WATCH_SILENCE_SECONDS = 3


def map_concurrently(function: Callable[[Item], Result], items: Iterable[Item]) -> list[Result]:
    executor = ThreadPoolExecutor(MAX_CONCURRENT_CALLS)
    try:
        return list(executor.map(function, items))
    finally:
        executor.shutdown(cancel_futures=True)


class Watch:
    """The changes to tasks since the watch began, in order and without gaps, across server failures.

    An expired cursor raises an UmbraError with the code "out_of_range". Iterate once, and close it or use `with`.
    """

    def __init__(self, transport: Transport, task_filter: Message, cursor: str) -> None:
        self.cursor = cursor
        """Where a later watch resumes. It covers only changes that the iteration has already returned."""
        self._responses: Generator[Message, None, None] = transport.stream(
            "TaskService/WatchTasks", lambda: {"filter": task_filter, "cursor": self.cursor}, WATCH_SILENCE_SECONDS
        )
        if not cursor:
            self.cursor = next(self._responses)["cursor"]

    def iterate_batches(self) -> Iterator[list[Task]]:
        """Yield the changes of each response, and an empty list about once a second while there are none."""
        for response in self._responses:
            yield [
                Task.from_message(task) for commit in response.get("commits", []) for task in commit.get("tasks", [])
            ]
            self.cursor = response["cursor"]

    def __iter__(self) -> Iterator[Task]:
        for batch in self.iterate_batches():
            yield from batch

    def close(self) -> None:
        self._responses.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class Client:
    """Calls a cluster for one tenant. It is safe to share between threads.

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

        It raises UmbraError if the cluster stays unavailable. Calling it again with the same specs is safe.
        """
        requests = (self._get_key(request_id) | {"spec": spec.to_message()} for request_id, spec in specs.items())
        batches = map_concurrently(lambda batch: submit_batch(self._transport, batch), split_into_batches(requests))
        return dict(zip(specs, chain.from_iterable(batches), strict=True))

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

    def list_decisions(self, request_id: str) -> list[Decision]:
        """Return a task's decisions, oldest first."""
        response = self._transport.call("TaskService/ListDecisions", self._get_key(request_id))
        return [Decision.from_message(decision) for decision in response.get("decisions", [])]

    def list_tasks(
        self,
        *,
        labels: Mapping[str, str] | None = None,
        states: Sequence[TaskState] = (),
        outcomes: Sequence[Outcome] = (),
    ) -> Iterator[Task]:
        """Yield the tasks that match every argument."""
        task_filter: Message = {"tenant": self._tenant, "labels": dict(labels or {})}
        task_filter |= {"states": list_strings("states", states), "outcomes": list_strings("outcomes", outcomes)}
        return self._list_matching_tasks(task_filter)

    def _list_matching_tasks(self, task_filter: Message) -> Iterator[Task]:
        page_token = ""
        while True:
            request = {"filter": task_filter, "pageSize": PAGE_SIZE, "pageToken": page_token}
            page = self._transport.call("TaskService/ListTasks", request)
            yield from map(Task.from_message, page.get("tasks", []))
            if not (page_token := page.get("nextPageToken", "")):
                return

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
        """Return the tasks once all have finished, or raise TimeoutError after timeout seconds.

        on_change receives each task's present state and then each newer one, in order.
        """
        start_time, unfinished_ids = time.monotonic(), set(list_strings("request_ids", request_ids))
        latest: dict[str, Task] = {}
        for batch in self._follow_tasks(unfinished_ids):
            for task in batch:
                previous = latest.get(task.request_id)
                if task.request_id in unfinished_ids and (previous is None or task.revision > previous.revision):
                    latest[task.request_id] = task
                    if task.state.is_final:
                        unfinished_ids.remove(task.request_id)
                    if on_change:
                        on_change(task)
            if not unfinished_ids:
                break
            if timeout is not None and time.monotonic() - start_time > timeout:
                raise TimeoutError(f"{len(unfinished_ids)} tasks are unfinished after {timeout} s")
        return {request_id: latest[request_id] for request_id in request_ids}

    def _follow_tasks(self, request_ids: set[str]) -> Iterator[list[Task]]:
        """Yield the tasks' present states and then their changes, and start again if the cursor expires."""
        while True:
            try:
                with self.watch(request_ids=list(request_ids) if len(request_ids) <= MAX_WATCHED_IDS else ()) as watch:
                    # The reads follow the first cursor, so no change falls between them and the watch.
                    yield self._read_tasks(list(request_ids))
                    yield from watch.iterate_batches()
            except UmbraError as error:
                if error.code != "out_of_range":
                    raise

    def _read_tasks(self, request_ids: list[str]) -> list[Task]:
        """Return the tasks in any order. A list needs every shard, so a few tasks are read one by one."""
        tasks: list[Task] = []
        if len(request_ids) > MAX_WATCHED_IDS:
            for start in range(0, len(request_ids), PAGE_SIZE):
                tasks += self._list_matching_tasks(
                    {"tenant": self._tenant, "requestIds": request_ids[start : start + PAGE_SIZE]}
                )
        return tasks + map_concurrently(self.get_task, set(request_ids) - {task.request_id for task in tasks})

    def upload(self, path: StrPath, name: str | None = None, *, on_progress: ProgressCallback | None = None) -> str:
        """Store a file or a directory as an artifact, and return its name once it is replicated.

        It continues an earlier upload.
        """
        name = name or Path(path).absolute().name
        upload = upload_directory if Path(path).is_dir() else upload_file
        upload(self._transport, {"tenant": self._tenant, "name": name}, Path(path), on_progress)
        return name

    def list_outputs(self, request_id: str, *, checkpoint_state: bool = False) -> dict[str, int]:
        """Return the size in bytes of each committed output, by name.

        checkpoint_state selects the files of the last checkpoint of a task that failed or was rejected instead.
        """
        request = self._get_key(request_id) | ({"checkpointState": True} if checkpoint_state else {})
        response = self._transport.call("OutputService/ListOutputs", request, TRANSFER_SILENCE_SECONDS)
        return {output["name"]: int(output.get("sizeBytes", 0)) for output in response.get("outputs", [])}

    def download_outputs(self, request_id: str, directory: StrPath, *, checkpoint_state: bool = False) -> list[Path]:
        """Write the committed outputs below directory, replacing files of the same names, and return their paths.

        A file appears only once it matches its digest. Calls may overlap, also across processes.
        checkpoint_state is as in list_outputs.
        """
        key = self._get_key(request_id) | ({"checkpointState": True} if checkpoint_state else {})
        sizes = self.list_outputs(request_id, checkpoint_state=checkpoint_state)
        paths = {name: resolve_output_path(Path(directory), name) for name in sizes}
        map_concurrently(lambda name: download_output(self._transport, key, name, sizes[name], paths[name]), sizes)
        return list(paths.values())

    def read_logs(
        self, request_id: str, *, follow: bool = False
    ) -> Iterator[tuple[Literal["stdout", "stderr"], bytes]]:
        """Yield the pieces of a job's two output streams. With follow, continue until the task has finished.

        Logs that were lost with a cell cause a warning.
        """
        request = self._get_key(request_id) | {"follow": follow}
        for response in self._transport.stream("OutputService/ReadLogs", lambda: request, TRANSFER_SILENCE_SECONDS):
            if "loss" in response:
                warnings.warn(response["loss"], stacklevel=2)
            if "stream" in response:
                name: Literal["stdout", "stderr"] = "stdout" if response["stream"] == "LOG_STREAM_STDOUT" else "stderr"
                request[f"{name}Position"] = response.get("end")
                yield name, b64decode(response.get("data", ""))
