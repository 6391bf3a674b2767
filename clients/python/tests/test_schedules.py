"""Schedules and webhooks, against the cluster of $UMBRA_CONFIG."""

import json
import os
import queue
import tempfile
import threading
import unittest
from datetime import timedelta
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import umbra
from umbra._transport import Transport

events: "queue.Queue[bytes]" = queue.Queue()


class EventHandler(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        events.put(self.rfile.read(int(self.headers["Content-Length"])))
        self.send_response_only(204)
        self.end_headers()


def allow_origin(origin: str) -> None:
    config_path = Path(os.environ["UMBRA_CONFIG"])
    config = json.loads(config_path.read_bytes())
    transport = Transport(config["endpoints"], config_path.parent / config["ca_file"], config["operator_token"], 30)
    transport.call("PolicyService/UpdatePolicy", {"policy": {"webhookOrigins": {"origins": [origin]}}})
    transport.close()


class ScheduleTest(unittest.TestCase):
    def test_artifact_triggers_task_whose_end_is_posted(self) -> None:
        client = self.enterContext(umbra.Client.from_config())
        server = self.enterContext(HTTPServer(("127.0.0.1", 0), EventHandler))
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        allow_origin(origin := f"http://127.0.0.1:{server.server_port}")
        secret = client.create_webhook("done", origin, states=[umbra.TaskState.SUCCEEDED], labels={"schedule": "count"})
        spec = umbra.TaskSpec(
            power_watts=50,
            duration=timedelta(minutes=1),
            deadline=timedelta(hours=1),
            command=["grep", "pixels", "/umbra/inputs/scene"],
            inputs={"scene": "$artifact"},
        )
        client.create_schedule("count", {"search": spec}, artifact_labels={"kind": "raw"}, overlap="wait")
        (path := Path(self.enterContext(tempfile.TemporaryDirectory())) / "triggering-scene").write_text("pixels")

        client.upload(path, labels={"kind": "raw"})

        event = json.loads(events.get(timeout=120))
        self.assertEqual((event["type"], event["data"]["spec"]["labels"]["artifact"]), ("task.succeeded", path.name))
        self.assertTrue(secret.startswith("whsec_"))
        self.assertEqual([item["name"] for item in client.list_schedules() + client.list_webhooks()], ["count", "done"])
        client.delete_schedule("count")
        client.delete_webhook("done")
        self.assertEqual(client.list_schedules() + client.list_webhooks(), [])
