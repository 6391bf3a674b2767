"""The clients: submitters, racing callers, watchers, and readers of cells, meters, outputs and logs."""

import base64
import contextlib
import hashlib
import itertools
import math
import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from functools import partial
from pathlib import Path

from api import OPERATOR, RETRYABLE_CODES, CallError, Client, Json
from cluster import wait_until
from grpc_api import GrpcClient
from history import (
    APPROVAL_THRESHOLD_WATTS,
    CAPPED_DEVICE_COUNT,
    CAPPED_ENERGY_WATT_HOURS,
    CAPPED_POWER_WATTS,
    CAPPED_TASK_COUNT,
    CAPPED_TENANTS,
    COUNT_TENANT,
    ENERGY_TENANT,
    FLOODING_TENANT,
    REGISTER_TENANT,
    Key,
    get_key,
    is_finished,
)
from python_canary import run_python_canary

TENANTS = ["example", "korin-survey"]
JOB_DIRECTORY = Path(__file__).parent / "jobs"
# A canary is a small task with a distant deadline that nobody cancels, so it must succeed.
CANARY_COUNTS = {"chain": 4, "local": 2, "retry": 1, "fold": 2, "long-fold": 3, "synthetic": 6}
CANARY_DEADLINE_SECONDS = 3000
# Request IDs that differ only in these are different tasks.
ID_SUFFIXES = ["\u00e9", "e\u0301", "\u00c9", "\u00e9 ", "\u00e9\0", "\u00e9/" + "x" * 230]
MALFORMED_FIELDS = {"powerWatts": -1, "minPowerWatts": 1e6, "duration": "-1s", "deadline": None, "stateBytes": -1}


def format_time(offset_seconds: float) -> str:
    return datetime.fromtimestamp(time.time() + offset_seconds, UTC).isoformat(timespec="milliseconds")


class Workload:
    """Runs the clients on threads from start until stop."""

    def __init__(self, client: Client, grpc_client: GrpcClient, seed: int) -> None:
        self.client, self.grpc_client, self.random = client, grpc_client, random.Random(seed)
        grpc_client.tokens = client.tokens
        self.record_event = client.recorder.record_event
        cells = client.list_pages("FleetService/ListCells", "cells")
        self.cells = [cell["name"] for cell in cells]
        self.cell_count, self.platforms = len(cells), sorted({cell["platform"] for cell in cells})
        self.has_devices = all("devices" in cell and "parity" in cell["labels"] for cell in cells)
        self.request_numbers = itertools.count(seed * 1_000_000)
        self.write_numbers = itertools.count(1)
        # A large fleet gets more tasks, and longer ones.
        self.load_factor = math.ceil(math.sqrt(self.cell_count / 60))
        self.requests: list[tuple[str, Json]] = []
        self.live_keys: set[Key] = set()
        self.watched_keys: set[Key] = set()
        self.is_submitting = self.is_watching = True
        self.has_unrated_cells = False
        self.submitters: list[threading.Thread] = []
        self.observers: list[threading.Thread] = []

    def configure_tenants(self) -> None:
        for tenant in [*TENANTS, FLOODING_TENANT, *CAPPED_TENANTS, ENERGY_TENANT, COUNT_TENANT]:
            self.client.tokens[tenant] = self.client.create_token(tenant)["token"]
        own_quotas: dict[str, Json] = {tenant: {} for tenant in [*TENANTS, FLOODING_TENANT]} | {
            CAPPED_TENANTS[0]: {"runningPowerWatts": CAPPED_POWER_WATTS, "devices": CAPPED_DEVICE_COUNT},
            ENERGY_TENANT: {"reservedEnergyWattHours": CAPPED_ENERGY_WATT_HOURS},
            COUNT_TENANT: {"liveTasks": CAPPED_TASK_COUNT},
        }
        for tenant, quota in own_quotas.items():
            request = {"tenant": tenant, "quota": {"runningPowerWatts": 10**9} | quota}
            self.client.call_with_retries(OPERATOR, "TenantService/SetQuota", request)
        default_quota = {"runningPowerWatts": CAPPED_POWER_WATTS}
        policy = {"approvalThresholdWatts": APPROVAL_THRESHOLD_WATTS, "defaultQuota": default_quota}
        self.client.call_with_retries(OPERATOR, "PolicyService/UpdatePolicy", {"policy": policy})

    def list_actions(self) -> list[Callable[[], None]]:
        """Returns the actions that one thread each repeats."""
        actions: list[Callable[[], None]] = [self.submit_fillers, self.race_request] * 6
        actions += [self.read_cells, self.read_listing, self.write_register, self.read_register]
        for job, count in CANARY_COUNTS.items():
            actions += [partial(self.run_canary, job)] * count
        actions += [self.submit_excessive_job] + [self.watch_selection] * 4
        actions += [self.run_python_job, self.submit_counted_fillers, self.submit_invalid_requests]
        return actions

    def start(self) -> None:
        self.configure_tenants()
        threading.Thread(target=self.watch_meters, daemon=True).start()
        cursor = next(self.client.read_stream(OPERATOR, "TaskService/WatchTasks", {"includeCells": True}))["cursor"]
        self.observers = [threading.Thread(target=self.watch_tasks, args=(index, cursor)) for index in range(3)]
        actions = self.list_actions()
        self.submitters = [threading.Thread(target=self.repeat_action, args=(action,)) for action in actions]
        for thread in self.observers + self.submitters:
            thread.daemon = True
            thread.start()

    def record_probe(self, kind: str, case: str, actual: object, expected: object) -> None:
        self.record_event(kind, case=case, actual=actual, expected=expected)

    def repeat_action(self, action: Callable[[], None]) -> None:
        while self.is_submitting:
            with contextlib.suppress(CallError):  # The record has the error, and the checks judge it.
                action()
            time.sleep(self.random.uniform(0.05, 0.35))

    def watch_tasks(self, watcher: int, cursor: str) -> None:
        """Watcher 0 keeps its stream, 1 resumes on a random server after every few responses, and 2 uses gRPC."""
        client = self.grpc_client if watcher == 2 else self.client
        while self.is_watching:
            responses = client.read_stream(OPERATOR, "TaskService/WatchTasks", {"cursor": cursor, "includeCells": True})
            try:
                for response in itertools.islice(responses, 40 if watcher == 1 else None):
                    cursor = response["cursor"]
                    for commit in response.get("commits", []):
                        self.record_event("commit", watcher=watcher, commit=commit)
                        if watcher == 0:
                            self.update_live_keys(commit)
                    if not self.is_watching:
                        return
            except CallError as error:
                self.record_event("stream_error", method="WatchTasks", code=error.code, message=str(error))
                time.sleep(0.1)
                if error.code == "out_of_range":  # Only a restore excuses this.
                    cursor = self.renew_cursor(watcher)

    def renew_cursor(self, watcher: int) -> str:
        """Returns a cursor of the present. Watcher 0 also replaces live_keys from a listing."""
        while True:
            with contextlib.suppress(CallError):
                response = next(self.client.read_stream(OPERATOR, "TaskService/WatchTasks", {"includeCells": True}))
                if watcher == 0:
                    tasks = self.client.list_pages("TaskService/ListTasks", "tasks")
                    self.live_keys = {get_key(task) for task in tasks if not is_finished(task)}
                    self.watched_keys |= set(map(get_key, tasks))
                return str(response["cursor"])
            time.sleep(0.1)

    def watch_selection(self) -> None:
        """Watches one tenant, or one recent task, for a few responses on each of two streams."""
        tenant, request = self.requests[-1] if self.requests else (TENANTS[0], {"requestId": "none"})
        selection = {"requestIds": self.random.choice([[], [request["requestId"]]])}
        responses: list[Json] = []
        try:
            for _ in range(2):
                watch = {"filter": selection, "cursor": responses[-1]["cursor"] if responses else ""}
                for response in itertools.islice(self.client.read_stream(tenant, "TaskService/WatchTasks", watch), 6):
                    responses.append(response)
        finally:
            self.record_event("selective_watch", tenant=tenant, **selection, responses=responses)

    def update_live_keys(self, commit: Json) -> None:
        for task in commit.get("tasks", []):
            update = self.live_keys.discard if is_finished(task) else self.live_keys.add
            update(get_key(task))
            self.watched_keys.add(get_key(task))

    def watch_meters(self) -> None:
        """Records the simulator's samples, the starts and exits of jobs, and the end of each stream."""
        endpoint = self.client.config["simulator_endpoint"]
        while self.is_watching:
            with contextlib.suppress(CallError):
                for response in self.client.read_stream(OPERATOR, "SimulatorService/Observe", {}, endpoint):
                    if "samples" in response:
                        self.record_event("meters", samples=response["samples"])
                    kinds = ("STARTED", "STOPPED", "EXITED")
                    if events := [event for event in response.get("jobEvents", []) if event["kind"].endswith(kinds)]:
                        self.record_event("job_events", events=events)
            self.record_event("meters", samples=[])
            time.sleep(0.1)

    def choose_client(self) -> Client:
        return self.random.choice([self.client, self.grpc_client])

    def read_cells(self) -> None:
        self.choose_client().call_once(OPERATOR, "FleetService/ListCells", {"pageSize": 1000})
        time.sleep(self.cell_count / 400)

    def write_register(self) -> None:
        """Counts up in the quota of a tenant without tasks."""
        request = {"tenant": REGISTER_TENANT, "quota": {"liveTasks": next(self.write_numbers)}}
        self.grpc_client.call_once(OPERATOR, "TenantService/SetQuota", request)

    def read_register(self) -> None:
        self.choose_client().call_once(OPERATOR, "TenantService/GetTenant", {"tenant": REGISTER_TENANT})

    def read_listing(self) -> None:
        """Pages through every task, on changing servers. Only the keys and revisions are recorded."""
        start, listed = time.time(), []
        page: Json = {}
        while not page or page.get("nextPageToken"):
            request = {"pageSize": 97, "pageToken": page.get("nextPageToken", "")}
            endpoint = self.random.choice(self.client.config["endpoints"])
            page = self.client.send_call(OPERATOR, "TaskService/ListTasks", request, endpoint) or {"tasks": []}
            listed += [(task["tenant"], task["requestId"], int(task["revision"])) for task in page.get("tasks", [])]
        self.record_event("listing", start=start, listed=listed)
        time.sleep(5)

    def submit_fillers(self) -> None:
        """Submits short tasks in a random form. Together these ask for more than the fleet's power."""
        tenant = self.random.choices([*TENANTS, *CAPPED_TENANTS, ENERGY_TENANT], [6, 5, 1, 1, 1])[0]
        requests = [self.build_filler() for _ in range(self.random.randint(1, 2) * self.load_factor)]
        self.requests += [(tenant, request) for request in requests]
        form = self.random.choice(["unary", "unary", "batch", "batch", "stream"])
        is_unordered = self.random.random() < 0.5
        if form == "stream":
            self.grpc_client.submit_on_stream(tenant, requests, self.random.randint(1, 3), is_unordered)
        elif form == "batch":
            self.choose_client().submit_batch(tenant, requests, is_unordered)
        else:
            for request in requests:
                self.choose_client().call_once(tenant, "TaskService/SubmitTask", request)

    def build_filler(self) -> Json:
        choose = self.random
        power = min(1500, round(min(self.cell_count, 40) * 5 * choose.paretovariate(1.3)))
        duration = choose.uniform(1, 8) * self.load_factor
        spec: Json = {
            "powerWatts": power,
            "minPowerWatts": choose.choice([power, power // 2]),
            "heatWatts": round(power * choose.choice([1, 1, 0.6, 1.2])),
            "duration": f"{duration:.3f}s",
            "deadline": format_time(duration * choose.uniform(0.5, 2) + choose.choice([3, 7, 15])),
            "priority": choose.choice(["PRIORITY_BATCH", "PRIORITY_STANDARD", "PRIORITY_CRITICAL"]),
            "platforms": choose.choice([[], [], choose.sample(self.platforms, 1), choose.sample(self.platforms, 2)]),
            "forbidSuspension": choose.random() < 0.2,
            "stateBytes": choose.choice([0] * 9 + [50_000]),
            "labels": {"job": "filler"},
            "synthetic": {},
        }
        if choose.random() < 0.1:
            spec["earliestStart"] = format_time(choose.uniform(0, 3))
        if choose.random() < 0.3:  # Such a job lends the rest of its power.
            spec["synthetic"] = {"actualPowerWatts": round(power * choose.uniform(0.2, 0.8))}
        elif choose.random() < 0.15:
            del spec["synthetic"]
            # Some of these programs overrun, and run on a lease until they exit or reach their deadline.
            spec["exec"] = {"command": ["sleep", f"{duration * choose.choice([0.3, 0.9, 1.6]):.3f}"]}
            spec |= {"memoryBytes": 20_000_000, "stateBytes": 50_000}
        if self.has_devices and choose.random() < 0.15:
            spec["resources"] = {"gpu": choose.choice([0.3, 0.5, 1, 1, 2])}
        if self.has_devices and choose.random() < 0.1:
            spec["requirements"] = {"parity": choose.choice("01")}
        number, suffix_index = divmod(next(self.request_numbers), len(ID_SUFFIXES))
        return {"requestId": f"task-{number}-{ID_SUFFIXES[suffix_index]}", "spec": spec}

    def submit_counted_fillers(self) -> None:
        """Submits more tasks than the tenant's quota of live tasks."""
        self.client.submit_batch(COUNT_TENANT, [self.build_filler() for _ in range(4)], is_unordered=False)
        time.sleep(0.5)

    def probe_error(self, method: str, request: Json, expected_code: str, field: str = "") -> None:
        try:
            self.client.send_call(TENANTS[0], method, request, self.random.choice(self.client.config["endpoints"]))
            actual = "ok"
        except CallError as error:
            if error.code in RETRYABLE_CODES:
                raise
            actual = error.code if field.lower() in str(error).replace("_", "").lower() else str(error)
        self.record_probe("validation", f"{method} {field}", actual, expected_code)

    def submit_invalid_requests(self) -> None:
        """Sends a malformed request, a plan and an impossible request, of which only the last creates a task."""
        request, (field, value) = self.build_filler(), self.random.choice(list(MALFORMED_FIELDS.items()))
        spec = request["spec"]
        self.probe_error("TaskService/SubmitTask", request | {"spec": spec | {field: value}}, "invalid_argument", field)
        self.choose_client().call_once(TENANTS[0], "TaskService/PlanTask", {"spec": spec})
        self.probe_error("TaskService/GetTask", {"requestId": request["requestId"]}, "not_found")
        impossible: list[Json] = [{"deadline": format_time(-60)}, {"powerWatts": 5000, "minPowerWatts": 5000}]
        request["spec"] = spec | {"earliestStart": None} | self.random.choice(impossible)
        if self.has_unrated_cells:  # Those may be of any size, and must not change the answer for the others.
            request["spec"]["platforms"] = self.platforms
        task = self.choose_client().call_once(TENANTS[0], "TaskService/SubmitTask", request)["task"]
        self.record_probe("validation", request["requestId"], task["decision"]["outcome"], "OUTCOME_REJECTED")
        time.sleep(1)

    def race_request(self) -> None:
        """Repeats, contradicts, reads, cancels or answers a submission, which may still be in flight."""
        if not self.requests:
            return
        tenant, request = self.random.choice(self.requests[-self.random.choice([1, 10, 200, 100_000]) :])
        name = {"requestId": request["requestId"], "tenant": tenant}
        other_spec = {
            **request["spec"],
            "labels": {"job": "filler", "variant": "other"},
            "platforms": self.platforms[1:2],
        }
        calls = [
            (tenant, "SubmitTask", request),
            (tenant, "SubmitTask", {**request, "spec": other_spec}),
            (tenant, "GetTask", name),
            (tenant, "CancelTask", name),
            (OPERATOR, "ApproveTask", {**name, "approved": self.random.random() < 0.7}),
        ]
        is_large = request["spec"]["powerWatts"] > APPROVAL_THRESHOLD_WATTS
        for caller, method, body in self.random.choices(calls, [4, 2, 6, 1, 20 if is_large else 0.5], k=2):
            self.choose_client().call_once(caller, f"TaskService/{method}", body)

    def upload_input(self, tenant: str, name: str) -> str:
        return self.upload_artifact(tenant, name, self.random.randbytes(300_000), {})

    def upload_artifact(self, tenant: str, name: str, content: bytes, labels: dict[str, str]) -> str:
        """Returns the SHA-256 digest of content."""
        digest = hashlib.sha256(content).hexdigest()
        creation = {"name": name, "sizeBytes": len(content), "sha256": digest, "labels": labels}
        self.client.call_with_retries(tenant, "ArtifactService/CreateArtifact", creation)
        response: Json = {"artifact": {}}
        while not response["artifact"].get("complete"):
            offset = int(response.get("nextOffset", 0))
            part = {"name": name, "offset": offset, "data": base64.b64encode(content[offset:][:120_000]).decode()}
            response = self.client.call_with_retries(tenant, "ArtifactService/UploadArtifact", part)
        return digest

    def build_canary_spec(self, tenant: str, request_id: str, job: str) -> Json:
        # A long job outlasts a fault, and a critical one is the last that a cell sheds.
        is_long, job = job.startswith("long-"), job.removeprefix("long-")
        step_count = self.random.randint(8, 25) * (6 if is_long else 1)
        spec: Json = {
            "priority": "PRIORITY_CRITICAL" if is_long else "PRIORITY_STANDARD",
            "powerWatts": 40,
            "minPowerWatts": 20,
            "duration": f"{step_count // 2}s",
            "deadline": format_time(CANARY_DEADLINE_SECONDS),
            "checkpointInterval": "1s",
            "stateBytes": 2_000_000,
            "labels": {"job": job},
        }
        if job == "synthetic":
            return {**spec, "synthetic": {}}
        # The checks read labels, since an operator cannot see the values of env.
        spec["labels"]["step_count"] = str(step_count)
        environment = {"STEP_COUNT": str(step_count)}
        if job == "fold":
            environment["UMBRA_CHECKPOINTS"] = "automatic"
            spec["labels"]["input"] = self.upload_input(tenant, request_id)
            spec |= {"inputs": [{"artifact": request_id, "path": "input"}], "outputPaths": ["result"]}
        else:
            environment["UMBRA_CHECKPOINTS"] = "explicit"
        if job == "local":
            environment["SAVE_LOCALLY"] = "true"
        if job == "retry":
            environment["FAIL_STEP"], spec["maxAttempts"] = "3", 2
        command = ["/bin/sh", "-c", (JOB_DIRECTORY / ("fold.sh" if job == "fold" else "chain.sh")).read_text()]
        return spec | {
            "maxDuration": "1000s",
            "memoryBytes": 200_000_000,
            "exec": {"command": command, "env": environment},
        }

    def submit_excessive_job(self) -> None:
        """Submits a program that must fail for one of its limits."""
        tenant, limit = self.random.choice(TENANTS), self.random.choice(["memory_bytes", "state_bytes"])
        request_id, script = f"exceed-{next(self.request_numbers)}", (JOB_DIRECTORY / "exceed.sh").read_text()
        spec = self.build_canary_spec(tenant, request_id, "exceed") | {"memoryBytes": 30_000_000}
        spec["exec"] = {"command": ["/bin/sh", "-c", script], "env": {"LIMIT": limit, "UMBRA_CHECKPOINTS": "explicit"}}
        spec["labels"] = {"job": "exceed", "limit": limit}
        self.client.call_with_retries(tenant, "TaskService/SubmitTask", {"requestId": request_id, "spec": spec})
        wait_until(lambda: not self.is_submitting, 10)

    def submit_canary(self, tenant: str, job: str) -> Json:
        request_id = f"{job}-{next(self.request_numbers)}"
        request: Json = {"requestId": request_id, "spec": self.build_canary_spec(tenant, request_id, job)}
        if self.has_devices and self.random.random() < 0.3:
            request["spec"] |= {"resources": {"gpu": 0.5}, "requirements": {"parity": "0"}}
        return dict(self.client.call_with_retries(tenant, "TaskService/SubmitTask", request)["task"])

    def run_canary(self, job: str) -> None:
        """Submits a canary, and reads its outputs and logs until it finishes."""
        key = get_key(self.submit_canary(self.random.choice(TENANTS), job))
        while self.is_submitting:
            time.sleep(2)
            self.read_results(key, has_logs=job != "synthetic", is_final=False)
            if key not in self.live_keys:
                return

    def run_python_job(self) -> None:
        tenant, request_id = self.random.choice(TENANTS), f"python-{next(self.request_numbers)}"
        request = {"requestId": request_id, "spec": self.build_canary_spec(tenant, request_id, "chain")}
        run_python_canary(self.client, tenant, request, lambda: self.is_submitting)

    def read_results(self, key: Key, has_logs: bool, is_final: bool) -> bool:
        """Records a task's outputs and stdout, and reports whether a retry is pointless."""
        tenant, name, start = key[0], {"requestId": key[1]}, time.time()
        try:
            listed = self.client.call_once(tenant, "OutputService/ListOutputs", name).get("outputs", [])
            outputs = {output["name"]: "" for output in listed}
            request = {**name, "ranges": [{"name": output_name} for output_name in outputs]}
            for piece in self.client.read_stream(tenant, "OutputService/ReadOutputs", request) if outputs else []:
                outputs[piece["name"]] += base64.b64decode(piece["data"]).decode()
            pieces = self.client.read_stream(tenant, "OutputService/ReadLogs", name) if has_logs else []
            log = b"".join(base64.b64decode(piece.get("data", "")) for piece in pieces).decode()
        except CallError as error:
            self.record_event("stream_error", method="ReadOutputs", key=key, code=error.code, message=str(error))
            return error.code not in RETRYABLE_CODES
        self.record_event("results", start=start, key=key, outputs=outputs, log=log, is_final=is_final)
        return True

    def record_final_task(self, task: Json) -> None:
        key = (task["tenant"], task["requestId"])
        decisions = self.client.call_with_retries(key[0], "TaskService/ListDecisions", {"requestId": key[1]})
        self.record_event("final_task", task=task, decisions=decisions["decisions"])
        if task.get("checkpoint", {}).get("outputCount"):
            wait_until(lambda: self.read_results(key, has_logs="exec" in task["spec"], is_final=True), 10)

    def repeat_submission(self, tenant: str, request: Json) -> None:
        code = "ok"
        try:
            self.client.call_with_retries(tenant, "TaskService/SubmitTask", request, timeout_seconds=10)
        except CallError as error:
            code = error.code
        self.record_event("last_attempt", key=(tenant, request["requestId"]), code=code)

    def stop(self, timeout_seconds: float) -> None:
        """Repeats the submissions that created no task, waits for every task to finish, and records the final state."""
        self.is_submitting = False
        for thread in self.submitters:
            thread.join(timeout_seconds)
        for tenant, request in self.requests:
            if (tenant, request["requestId"]) not in self.watched_keys:
                self.repeat_submission(tenant, request)
        time.sleep(2)
        wait_until(lambda: not self.live_keys, timeout_seconds)
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(self.record_final_task, self.client.list_pages("TaskService/ListTasks", "tasks")))
        cells = self.client.list_pages("FleetService/ListCells", "cells")
        self.record_event("final_fleet", cells=cells, usage=self.client.list_pages("TenantService/ListUsage", "usage"))
        time.sleep(2)
        self.is_watching = False
        for thread in self.observers:
            thread.join()
