"""Schedules on an interval and on artifacts, and a webhook that receives the ends of their tasks."""

import json
import threading
import time
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from api import OPERATOR, Json
from changes import ChangingWorkload
from cluster import wait_until
from workload import TENANTS

TENANT = TENANTS[1]
INTERVAL_SECONDS = 2
TASK_IDS = ["first", "second"]
ARRIVAL_LABELS = {"kind": "scene"}
CATCH_UP_TIMEOUT_SECONDS = 60


class ScheduledWorkload(ChangingWorkload):
    def list_actions(self) -> list[Callable[[], None]]:
        return [*super().list_actions(), self.run_interval_schedule, self.run_artifact_schedule]

    def store_schedule(self, name: str, trigger: Json) -> Json:
        """Creates or replaces a schedule of two dependent fillers, whose power differs between calls."""
        spec = {"powerWatts": self.random.randint(1, 20), "duration": "1s", "synthetic": {}, "group": "stages"}
        spec["labels"] = {"job": "filler", "source": "schedule"}
        tasks = [
            {"requestId": task_id, "spec": spec | {"dependsOn": TASK_IDS[:index]}, "deadline": "30s"}
            for index, task_id in enumerate(TASK_IDS)
        ]
        request = {"schedule": {"name": name, "trigger": trigger, "tasks": tasks}, "replace": True}
        return dict(self.client.call_with_retries(TENANT, "ScheduleService/CreateSchedule", request)["schedule"])

    def stop_schedule(self, name: str, min_run_count: int, **facts: object) -> None:
        """Records the schedule after min_run_count runs. Unlike a deletion, a new trigger truncates no run."""

        def has_caught_up() -> bool:
            schedule = self.client.call_with_retries(TENANT, "ScheduleService/GetSchedule", {"name": name})["schedule"]
            return int(schedule.get("runCount", 0)) >= min_run_count

        wait_until(has_caught_up, CATCH_UP_TIMEOUT_SECONDS)
        schedule = self.store_schedule(name, {"artifactLabels": {"kind": "none"}})
        facts |= {"tenant": TENANT, "task_ids": TASK_IDS, "min_run_count": min_run_count}
        self.record_event("schedule", schedule=schedule, **facts)

    def run_interval_schedule(self) -> None:
        """Keeps replacing the tasks of a schedule, which must neither lose nor repeat an occurrence."""
        trigger, start = {"cron": f"@every {INTERVAL_SECONDS}s"}, time.time()
        self.store_schedule("interval", trigger)
        creation_end = time.time()
        while not wait_until(lambda: not self.is_submitting, self.random.uniform(1, 6)):
            self.store_schedule("interval", trigger)
        min_run_count = int((time.time() - creation_end) // INTERVAL_SECONDS)
        self.stop_schedule("interval", min_run_count, creation=[start, creation_end], interval=INTERVAL_SECONDS)

    def run_artifact_schedule(self) -> None:
        """Uploads artifacts with and without the trigger's labels, and each of them twice."""
        trigger, names = {"artifactLabels": ARRIVAL_LABELS}, []
        self.upload_artifact(TENANT, "scene-early", b"early", ARRIVAL_LABELS)
        self.store_schedule("arrival", trigger)
        try:
            while not wait_until(lambda: not self.is_submitting, self.random.uniform(1, 3)):
                name = f"scene-{next(self.request_numbers)}"
                labels = self.random.choices([ARRIVAL_LABELS, {"kind": "other"}], [3, 1])[0]
                self.upload_artifact(TENANT, name, name.encode(), labels)
                names += [name] if labels == ARRIVAL_LABELS else []
                self.store_schedule("arrival", trigger)
                self.upload_artifact(TENANT, name, name.encode(), labels)
        finally:
            self.stop_schedule("arrival", len(names), artifacts=names)

    def start_webhook(self) -> None:
        """Receives events on the loopback interface, so the servers must run on this host. It refuses a tenth."""
        workload = self
        self.delivered_ids: set[str] = set()

        class Receiver(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                task = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["data"]
                is_accepted = workload.random.random() < 0.9
                if is_accepted:
                    workload.record_event("delivery", id=self.headers["webhook-id"], task=task)
                    workload.delivered_ids.add(task["requestId"])
                self.send_response_only(204 if is_accepted else 503)
                self.end_headers()

        server = ThreadingHTTPServer(("127.0.0.1", 0), Receiver)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        origin, labels = f"http://127.0.0.1:{server.server_port}", {"source": "schedule"}
        policy = {"webhookOrigins": {"origins": [origin]}}
        self.client.call_with_retries(OPERATOR, "PolicyService/UpdatePolicy", {"policy": policy})
        webhook = {"name": "ends", "url": origin, "labels": labels}
        self.client.call_with_retries(OPERATOR, "WebhookService/CreateWebhook", {"tenant": TENANT, "webhook": webhook})
        self.record_event("webhook", tenant=TENANT, labels=labels)

    def wait_for_deliveries(self) -> None:
        request_ids = {request_id for _, request_id in self.watched_keys if request_id.endswith(tuple(TASK_IDS))}
        wait_until(lambda: request_ids <= self.delivered_ids, CATCH_UP_TIMEOUT_SECONDS)
