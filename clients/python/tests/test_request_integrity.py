"""Tests that a call sends what its caller gave, and returns its own result, on the cluster of $UMBRA_CONFIG."""

import json
import os
import socket
import tempfile
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from http.client import HTTPSConnection
from pathlib import Path
from typing import Any
from unittest import mock

import umbra
from umbra._client import MAX_CONCURRENT_CALLS, format_directory_name
from umbra._transport import Server, Transport

SPEC = umbra.TaskSpec(power_watts=10, duration=timedelta(minutes=1), deadline=timedelta(hours=9), command=["true"])
WAITING_SPEC = replace(SPEC, power_watts=1, earliest_start=timedelta(hours=1), command=[], synthetic=True)


class SpecTest(unittest.TestCase):
    def test_spec_keeps_the_values_of_its_arguments(self) -> None:
        env = {"SCENE": "1"}
        dependencies: Any = iter(["tile"])
        spec = replace(SPEC, env=env, depends_on=dependencies)
        env["SCENE"] = "2"

        self.assertEqual(spec.to_message()["exec"]["env"], {"SCENE": "1"})
        self.assertEqual(spec.to_message()["dependsOn"], ["tile"])

    def test_replaced_spec_counts_from_its_own_creation(self) -> None:
        start_time = datetime(2030, 1, 1, tzinfo=UTC)
        with mock.patch("umbra._model.datetime", now=lambda _: start_time):
            spec = replace(SPEC, deadline=timedelta(hours=1))
        self.assertEqual(spec.to_message()["deadline"], "2030-01-01T01:00:00Z")


class CallTest(unittest.TestCase):
    def setUp(self) -> None:
        self.config = json.loads(Path(os.environ["UMBRA_CONFIG"]).read_text())
        self.client = self.enterContext(umbra.Client.from_config())
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def record_posts(self) -> mock.Mock:
        post: mock.Mock = self.enterContext(mock.patch.object(Server, "post", autospec=True, side_effect=Server.post))
        return post

    def test_forked_process_opens_its_own_connection(self) -> None:
        endpoints, token = self.config["endpoints"][:1], self.config["tenant_tokens"]["example"]
        client = self.enterContext(umbra.Client(endpoints, self.config["ca_file"], token))
        client.plan(SPEC)
        if not (child_id := os.fork()):
            try:
                with mock.patch.object(HTTPSConnection, "connect", lambda _: os._exit(0)):
                    client.plan(SPEC)
            finally:
                os._exit(1)
        self.assertEqual(os.waitpid(child_id, 0)[1], 0)

    def test_fork_waits_for_the_exit_of_a_thread_that_has_called(self) -> None:
        self.enterContext(mock.patch("umbra._fork.OPERATION_TIMEOUT_SECONDS", 60))
        endpoints, token = self.config["endpoints"][:1], self.config["tenant_tokens"]["example"]
        client = self.enterContext(umbra.Client(endpoints, self.config["ca_file"], token))
        thread, pending_checks = threading.Thread(target=client.plan, args=[SPEC]), [True, True]

        def is_running(path: Path) -> bool:
            return path.name == str(thread.native_id) and bool(pending_checks) and pending_checks.pop()

        with mock.patch.object(Path, "exists", is_running):
            thread.start()
            thread.join()
            if not (child_id := os.fork()):
                os._exit(len(pending_checks))
        self.assertEqual(os.waitstatus_to_exitcode(os.waitpid(child_id, 0)[1]), 0)

    def test_fork_waits_for_the_call_of_another_thread(self) -> None:
        self.enterContext(mock.patch("umbra._fork.OPERATION_TIMEOUT_SECONDS", 60))
        endpoints, token = self.config["endpoints"][:1], self.config["tenant_tokens"]["example"]

        def fork_during(method_name: str) -> int:
            """Return 1 if the child has a copy of a thread within that method of the connection."""
            has_entered, is_forking, is_inside = threading.Event(), threading.Event(), [False]
            method = getattr(HTTPSConnection, method_name)

            def wait_and_call(*arguments: object) -> object:
                if not is_forking.is_set():
                    is_inside[0] = True
                    has_entered.set()
                    is_forking.wait()
                    time.sleep(0.05)  # A fork that does not wait comes first.
                    is_inside[0] = False
                return method(*arguments)

            os.register_at_fork(before=is_forking.set)
            client = self.enterContext(umbra.Client(endpoints, self.config["ca_file"], token))
            with mock.patch.object(HTTPSConnection, method_name, wait_and_call), ThreadPoolExecutor() as pool:
                call = pool.submit(client.plan, SPEC)
                has_entered.wait()
                if not (child_id := os.fork()):
                    os._exit(is_inside[0])
                call.result()
            return os.waitstatus_to_exitcode(os.waitpid(child_id, 0)[1])

        self.assertEqual([fork_during(name) for name in ("connect", "send", "getresponse")], [0, 0, 0])

    def test_batch_returns_no_secret(self) -> None:
        task = self.client.submit_many({"secret": replace(SPEC, secrets={"KEY": "value"})})["secret"]
        assert isinstance(task, umbra.Task)
        self.assertEqual(task.message["spec"]["exec"]["secrets"], {"KEY": "[redacted]"})

    def test_repeated_batch_returns_the_updated_spec(self) -> None:
        self.client.submit("amended", WAITING_SPEC)
        updated = self.client.update("amended", priority=umbra.Priority.BATCH)
        task = self.client.submit_many({"amended": WAITING_SPEC})["amended"]
        assert isinstance(task, umbra.Task)
        self.assertEqual(task.message["spec"], updated.message["spec"])

    def test_undecodable_request_fails_alone(self) -> None:
        undecodable = replace(WAITING_SPEC, labels={"file": "caf\udce9"})
        results = self.client.submit_many({"before": WAITING_SPEC, "undecodable": undecodable, "after": WAITING_SPEC})
        self.assertEqual(list(map(type, results.values())), [umbra.Task, umbra.UmbraError, umbra.Task])

    def test_timeouts_and_parts_suit_a_slow_link(self) -> None:
        post = self.record_posts()
        (self.directory / "slow").write_bytes(bytes(3_000_000))
        self.client.upload(self.directory / "slow")
        self.assertLess(next(len(call.args[3]) for call in post.call_args_list if len(call.args[3]) > 1000), 100_000)

        post.reset_mock()
        invalid = replace(WAITING_SPEC, power_watts=-1)
        self.client.submit_many({f"slow-{index}": invalid for index in range(256 * MAX_CONCURRENT_CALLS)})
        _, _, _, body, timeout = post.call_args_list[0].args
        self.assertGreater(timeout, MAX_CONCURRENT_CALLS * len(body) * 8 / 1e6)

    def test_watch_resumes_after_each_change(self) -> None:
        with self.client.watch(request_ids=["resumed"]) as watch:
            cursor = watch.cursor
        self.client.submit("resumed", WAITING_SPEC)
        self.client.update("resumed", priority=umbra.Priority.BATCH)

        for revision in range(1, self.client.cancel("resumed").revision + 1):
            with self.client.watch(request_ids=["resumed"], cursor=cursor) as watch:
                self.assertEqual(next(iter(watch)).revision, revision)
            cursor = watch.cursor

    def test_wait_follows_a_requeued_task(self) -> None:
        self.client.submit("requeued", replace(WAITING_SPEC, earliest_start=None, deadline=timedelta(0)))
        self.client.submit("companion", WAITING_SPEC)

        def requeue_task(task: umbra.Task) -> None:
            if task.state == umbra.TaskState.REJECTED:
                self.client.requeue("requeued", deadline=timedelta(hours=9))
                self.client.cancel("requeued")
                self.client.cancel("companion")

        request_ids: Any = iter(["requeued", "companion"])
        tasks = self.client.wait_many(request_ids, on_change=requeue_task)

        self.assertEqual(tasks["requeued"].state, umbra.TaskState.CANCELLED)

    def test_wait_needs_a_tenant_for_any_number_of_tasks(self) -> None:
        self.client.submit_array("tenantless", WAITING_SPEC, 120)
        self.client.cancel_all(group="tenantless")
        with (
            umbra.Client(self.config["endpoints"], self.config["ca_file"], self.config["operator_token"]) as operator,
            self.assertRaisesRegex(umbra.UmbraError, "invalid_argument"),
        ):
            operator.wait_all(group="tenantless")

    def test_wait_keeps_its_timeout_during_an_outage(self) -> None:
        refusing = self.enterContext(socket.socket())
        refusing.bind(("127.0.0.1", 0))
        client = umbra.Client([f"127.0.0.1:{refusing.getsockname()[1]}"], self.config["ca_file"], "token")
        with self.assertRaises(TimeoutError):
            client.wait("job", timeout=0.1)
        with self.assertRaises(TimeoutError):
            client.wait_all(group="group", timeout=0.1)

    def test_long_call_leaves_a_server_that_fails_its_probe(self) -> None:
        token = self.config["tenant_tokens"]["example"]
        transport = Transport(self.config["endpoints"][:1], Path(self.config["ca_file"]), token, retry_timeout=0)

        def withhold_request(connection: HTTPSConnection, method: str, url: str, *_: object) -> None:
            if method == "GET":
                raise TimeoutError
            connection.putrequest(method, url)
            with mock.patch.object(connection, "send"):
                connection.endheaders()

        with (
            mock.patch.object(HTTPSConnection, "request", autospec=True, side_effect=withhold_request) as request,
            self.assertRaises(umbra.UmbraError) as raised,
        ):
            transport.call("ArtifactService/UploadArtifact", {}, silence_timeout=60)

        self.assertEqual(request.call_args.args[1:], ("GET", "/healthz"))
        self.assertNotIsInstance(raised.exception.__cause__, TimeoutError)

    def test_upload_fails_if_its_name_gets_other_content(self) -> None:
        for name in ("first", "other"):
            (self.directory / name).write_text(name)

        def replace_artifact(done_bytes: int, _: int) -> None:
            if not done_bytes:
                self.client._transport.call("ArtifactService/DeleteArtifact", {"name": "reused"})
                self.client.upload(self.directory / "other", "reused")

        with self.assertRaisesRegex(umbra.UmbraError, "already_exists"):
            self.client.upload(self.directory / "first", "reused", on_progress=replace_artifact)

    def test_outputs_of_a_long_request_id_share_one_stream(self) -> None:
        request_id, command = "画" * 30, ["sh", "-c", "mkdir out; for i in $(seq 50); do echo $i > out/$i; done"]
        self.client.submit(request_id, replace(SPEC, command=command, output_paths=["out"], group="outputs"))
        self.client.wait(request_id)
        post = self.record_posts()

        paths = self.client.download_all_outputs(self.directory, group="outputs")[request_id]

        self.assertEqual(sorted(int(path.read_text()) for path in paths), list(range(1, 51)))
        self.assertLess(post.call_count, len(paths))
        self.assertNotEqual(format_directory_name(request_id + "a"), format_directory_name(request_id + "b"))
        with self.assertRaisesRegex(umbra.UmbraError, "not_found"):
            self.client.download_all_outputs(self.directory, group="misspelled")
