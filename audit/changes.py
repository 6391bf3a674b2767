"""Tasks that their tenant updates, requeues or cancels by a filter."""

import contextlib
import itertools
import time
from collections.abc import Callable

from api import CallError, Json
from cluster import wait_until
from history import is_finished
from programs import ProgramWorkload
from workload import CANARY_DEADLINE_SECONDS, TENANTS, format_time

GROUP_SIZE = 4
PRIORITIES = ["PRIORITY_BATCH", "PRIORITY_STANDARD", "PRIORITY_CRITICAL"]


class ChangingWorkload(ProgramWorkload):
    def list_actions(self) -> list[Callable[[], None]]:
        actions: list[Callable[[], None]] = [self.change_group, self.change_group, self.requeue_failed_job]
        return super().list_actions() + actions

    def submit_group_member(self, tenant: str, group: str, index: int) -> str:
        request_id = f"{group}-{index}"
        spec = self.build_filler()["spec"] | {"group": group, "platforms": []}
        spec["labels"] = {"job": "filler", "group": group}
        self.submit_task(tenant, request_id, spec)
        return request_id

    def change_group(self) -> None:
        """Updates and requeues fillers in any state, cancels them with one call, and adds one that must stay."""
        tenant, group = self.random.choice(TENANTS), f"changed-{next(self.request_numbers)}"
        request_ids = [self.submit_group_member(tenant, group, index) for index in range(GROUP_SIZE)]
        for request_id in self.random.choices(request_ids, k=8):
            changes = {"deadline": format_time(self.random.uniform(1, 25)), "priority": self.random.choice(PRIORITIES)}
            method = self.random.choice(["TaskService/UpdateTask", "TaskService/RequeueTask"])
            with contextlib.suppress(CallError):
                self.choose_client().call_once(tenant, method, {"requestId": request_id, "changes": changes})
            time.sleep(self.random.uniform(0, 0.6))
        selections: list[Json] = [{"group": group}, {"labels": {"group": group}}, {"requestIdPrefix": f"{group}-"}]
        self.choose_client().call_once(tenant, "TaskService/CancelTasks", self.random.choice(selections))
        self.submit_group_member(tenant, group, GROUP_SIZE)

    def requeue_failed_job(self) -> None:
        """Runs a canary whose only attempt fails after three outputs. Its requeue must continue that chain."""
        tenant, request_id = self.random.choice(TENANTS), f"requeue-{next(self.request_numbers)}"
        name, watch = {"requestId": request_id}, {"filter": {"requestIds": [request_id]}}
        cursor = next(self.client.read_stream(tenant, "TaskService/WatchTasks", watch))["cursor"]
        self.submit_task(tenant, request_id, self.build_canary_spec(tenant, request_id, "retry") | {"maxAttempts": 1})

        def has_finished() -> bool:
            time.sleep(1)
            return is_finished(self.client.call_with_retries(tenant, "TaskService/GetTask", name)["task"])

        wait_until(has_finished, CANARY_DEADLINE_SECONDS)
        changes = {"deadline": format_time(CANARY_DEADLINE_SECONDS)}
        self.client.call_with_retries(tenant, "TaskService/RequeueTask", name | {"changes": changes})
        self.replay_watch(tenant, watch | {"cursor": cursor})

    def replay_watch(self, tenant: str, request: Json) -> None:
        """Reads old revisions after their task's spec has changed, as a watcher does that lags."""
        for response in itertools.islice(self.client.read_stream(tenant, "TaskService/WatchTasks", request), 10):
            tasks = [task for commit in response.get("commits", []) for task in commit["tasks"]]
            self.record_event("replay", tasks=tasks)
            if any("requeueCount" in task for task in tasks):
                return
