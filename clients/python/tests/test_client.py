"""Tests against the cluster of $UMBRA_CONFIG, which `go test ./clients/python` starts."""

import io
import json
import os
import random
import select
import socket
import tempfile
import threading
import time
import unittest
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager, suppress
from dataclasses import replace
from datetime import UTC, datetime, timedelta, timezone
from http.client import HTTPSConnection
from pathlib import Path
from typing import Any
from unittest import mock
from urllib.parse import urlsplit

import umbra
from umbra._revocation import ServerIdentity, is_revoked
from umbra._transfer import READ_OUTPUTS_CODEC, resolve_output_path
from umbra._transport import Server

SPEC = umbra.TaskSpec(power_watts=10, duration=timedelta(seconds=0.1), deadline=timedelta(hours=1), synthetic=True)


class UnreliableProxy:
    """Relays TCP to a server, and breaks each connection after max_bytes in one direction."""

    def __init__(self, endpoint: str, max_bytes: int, host: str = "127.0.0.1") -> None:
        url = urlsplit(endpoint)
        self._server_address, self._max_bytes = (url.hostname, url.port or 443), max_bytes
        self._listener = socket.create_server((host, 0))
        self.endpoint = f"https://{host}:{self._listener.getsockname()[1]}"
        self.break_count = 0
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def close(self) -> None:
        self._listener.close()

    def _accept_connections(self) -> None:
        with suppress(OSError):
            while True:
                threading.Thread(target=self._relay_bytes, args=[self._listener.accept()[0]], daemon=True).start()

    def _relay_bytes(self, client: socket.socket) -> None:
        with suppress(OSError), client, socket.create_connection(self._server_address) as server:
            byte_counts = {client: 0, server: 0}
            while max(byte_counts.values()) < self._max_bytes:
                source = select.select([client, server], [], [])[0][0]
                if not (data := source.recv(min(1 << 16, self._max_bytes - byte_counts[source]))):
                    return
                byte_counts[source] += len(data)
                (server if source is client else client).sendall(data)
            self.break_count += 1


def corrupt_downloads(corrupt_data: Callable[[bytes], bytes]) -> AbstractContextManager[object]:
    """Replace the data of each piece of an output as it arrives."""

    def decode_response(content: bytes) -> dict[str, Any]:
        piece = READ_OUTPUTS_CODEC.decode_response(content)
        return piece | {"data": corrupt_data(bytes(piece.get("data", b"")))}

    return mock.patch(
        "umbra._transfer.READ_OUTPUTS_CODEC", replace(READ_OUTPUTS_CODEC, decode_response=decode_response)
    )


class ClientTest(unittest.TestCase):
    def setUp(self) -> None:
        self.config = json.loads(Path(os.environ["UMBRA_CONFIG"]).read_text())
        self.client = self.enterContext(umbra.Client.from_config())
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def connect_to(self, endpoints: list[str], retry_timeout: float = 30) -> umbra.Client:
        token = self.config["tenant_tokens"]["example"]
        return self.enterContext(umbra.Client(endpoints, self.config["ca_file"], token, retry_timeout=retry_timeout))

    def connect_unreliably(self, max_bytes: int) -> tuple[umbra.Client, UnreliableProxy]:
        proxy = UnreliableProxy(self.config["endpoints"][0], max_bytes)
        self.addCleanup(proxy.close)
        return self.connect_to([proxy.endpoint]), proxy

    def test_operator_takes_a_cell_out_of_service(self) -> None:
        operator = self.enterContext(
            umbra.Client(self.config["endpoints"], self.config["ca_file"], self.config["operator_token"])
        )
        cell = "p1-c1"
        for call, state in [
            (operator.cordon_cell, "CORDONED"),
            (operator.restore_cell, "READY"),
            (operator.drain_cell, "DRAIN"),
            (operator.restore_cell, "READY"),
        ]:
            call(cell)
            self.assertIn(f"CELL_STATE_{state}", operator.get_cell(cell)["state"])
        operator.schedule_maintenance(cell, timedelta(hours=10), timedelta(hours=11))
        self.assertIn("maintenanceWindows", operator.get_cell(cell))
        operator.cancel_maintenance(cell)
        self.assertNotIn("maintenanceWindows", operator.get_cell(cell))
        with self.assertRaisesRegex(umbra.UmbraError, "failed_precondition"):
            operator.retire_cell(cell)
        with self.assertRaisesRegex(umbra.UmbraError, "permission_denied"):
            self.client.cordon_cell(cell)

    def test_operator_replaces_a_link_plan(self) -> None:
        operator = self.enterContext(
            umbra.Client(self.config["endpoints"], self.config["ca_file"], self.config["operator_token"])
        )
        operator.set_link_plan("p1", ground_link=[(timedelta(hours=10), 0), (timedelta(hours=11), 1e9)])
        steps = operator.get_link_plan("p1")["groundLink"]
        self.assertEqual([step.get("bitsPerSecond", "0") for step in steps], ["0", "1000000000"])
        with self.assertRaisesRegex(umbra.UmbraError, r"crosslink\[1\].start"):
            operator.set_link_plan("p1", crosslink=[(timedelta(hours=2), 0), (timedelta(hours=1), 8)])
        with self.assertRaisesRegex(umbra.UmbraError, "not_found"):
            operator.set_link_plan("p99")
        with self.assertRaisesRegex(umbra.UmbraError, "permission_denied"):
            self.client.set_link_plan("p1")
        operator.set_link_plan("p1")
        self.assertEqual(operator.get_link_plan("p1"), {"platform": "p1"})

    def test_link_plan_converts_time_zones_and_rounds_rates_up(self) -> None:
        operator = self.enterContext(
            umbra.Client(self.config["endpoints"], self.config["ca_file"], self.config["operator_token"])
        )
        self.addCleanup(operator.set_link_plan, "p1")
        start = (datetime.now(UTC) + timedelta(days=1)).replace(microsecond=0)
        # A rate of 0 would plan a gap.
        operator.set_link_plan("p1", crosslink=[(start.astimezone(timezone(timedelta(hours=9))), 0.5)])
        expected = {"platform": "p1", "crosslink": [{"start": f"{start:%Y-%m-%dT%H:%M:%SZ}", "bitsPerSecond": "1"}]}
        self.assertEqual(operator.get_link_plan("p1"), expected)
        with self.assertRaisesRegex(ValueError, "time zone"):
            operator.set_link_plan("p1", ground_link=[(start.replace(tzinfo=None), 0)])
        self.assertEqual(operator.get_link_plan("p1"), expected)
        with self.assertRaisesRegex(umbra.UmbraError, "not_found"):
            operator.get_link_plan("p99")

    def test_submit_is_idempotent_and_errors_have_codes(self) -> None:
        spec = replace(SPEC, duration=timedelta(minutes=5))
        first, retry = self.client.submit("once", spec), self.client.submit("once", spec)
        self.assertEqual((first.decision.outcome, retry.decision.version), (umbra.Outcome.ACCEPTED, 1))
        with self.assertRaises(TimeoutError):
            self.client.wait("once", timeout=0)

        results = self.client.submit_many({"once": SPEC, "negative": replace(SPEC, power_watts=-1)})

        codes = [result.code for result in results.values() if isinstance(result, umbra.UmbraError)]
        self.assertEqual(codes, ["already_exists", "invalid_argument"])
        self.assertEqual(self.client.explain("once").version, 0)
        self.assertEqual(self.client.cancel("once").state, umbra.TaskState.CANCELLED)
        self.assertEqual([decision.version for decision in self.client.list_decisions("once")][:1], [1])

    def test_pipeline_is_ordered_requeued_changed_and_cancelled(self) -> None:
        member = replace(SPEC, group="chain")
        specs = {f"link-{index}": replace(member, depends_on=[f"link-{index - 1}"]) for index in range(300, 0, -1)}
        with self.assertRaisesRegex(ValueError, "cycle: 'link-"):
            self.client.submit_many(specs | {"link-0": replace(member, depends_on=["link-2"])})

        results = self.client.submit_many(specs | {"link-0": replace(member, deadline=timedelta(0))})

        self.assertEqual({task.state for task in self.client.wait_all(group="chain").values()}, {"TASK_STATE_REJECTED"})
        self.assertEqual(list(results), [*specs, "link-0"])
        self.assertEqual(self.client.requeue("link-0", deadline=timedelta(hours=1)).decision.version, 2)
        self.client.requeue("link-1")
        self.assertEqual(self.client.wait("link-1").state, umbra.TaskState.SUCCEEDED)
        self.assertEqual(len(self.client.download_all_outputs(self.directory, group="chain")), 301)

        request_ids = self.client.submit_array("element", replace(SPEC, duration=timedelta(minutes=5)), 3)
        updated = self.client.update(request_ids[2], priority=umbra.Priority.BATCH, max_duration=timedelta(hours=1))
        self.assertEqual((updated.group, updated.message["spec"]["priority"]), ("element", umbra.Priority.BATCH))
        self.assertEqual(self.client.cancel_all(group="element"), 3)
        with self.assertWarnsRegex(UserWarning, "2 of 2 tasks were rejected"):
            self.client.submit_array("oversized", replace(SPEC, power_watts=5000), 2)

    def test_submit_many_keeps_the_order_across_batches(self) -> None:
        specs = {f"batch-{index}": replace(SPEC, power_watts=5000, labels={"i": str(index)}) for index in range(1100)}

        results = self.client.submit_many(specs)

        for request_id, task in results.items():
            assert isinstance(task, umbra.Task)
            self.assertEqual((task.request_id, task.labels), (request_id, specs[request_id].labels))
        self.assertEqual(list(self.client.wait_many(list(specs))), list(specs))
        with self.assertRaisesRegex(umbra.UmbraError, "not_found"):
            self.client.wait_many([*specs, "missing"])

    def test_submit_many_resends_only_requests_with_retryable_errors(self) -> None:
        sent_ids: list[list[str]] = []
        post = Server.post

        @contextmanager
        def refuse_last_request(
            server: Server, method: str, headers: dict[str, str], body: bytes, timeout: float
        ) -> Iterator[io.BytesIO]:
            with post(server, method, headers, body, timeout) as response:
                message = json.load(response)
            if "GetTask" not in method:  # That call follows if a task already has a second decision.
                sent_ids.append([request["requestId"] for request in json.loads(body)["requests"]])
                if len(sent_ids) == 1:
                    message["results"][-1] = {"errorCode": 8, "errorMessage": "overloaded"}
            yield io.BytesIO(json.dumps(message).encode())

        with mock.patch.object(Server, "post", refuse_last_request):
            results = self.client.submit_many({"answered": SPEC, "refused": SPEC})

        self.assertEqual(sent_ids[:2], [["answered", "refused"], ["refused"]])
        self.assertIsInstance(results["refused"], umbra.Task)

    def test_plan_gives_the_quantities(self) -> None:
        decision = self.client.plan(replace(SPEC, power_watts=5000))
        self.assertEqual((decision.outcome, decision.reason.requested), (umbra.Outcome.REJECTED, 5000))

    def test_many_tasks_are_submitted_and_watched_in_order_across_broken_connections(self) -> None:
        client, proxy = self.connect_unreliably(max_bytes=200_000)
        specs = {f"many-{index}": replace(SPEC, labels={"test": "many"}) for index in range(120)}
        revisions: dict[str, list[int]] = {request_id: [] for request_id in specs}
        with client.watch(labels={"test": "many"}) as watch:
            for request_id in specs:
                self.client.submit(request_id, specs[request_id])
            client.submit_many(specs)
            finished = client.wait_many(list(specs))
            unfinished_ids = set(specs)
            for task in watch:
                revisions[task.request_id].append(task.revision)
                if task.state.is_final:
                    unfinished_ids.remove(task.request_id)
                if not unfinished_ids:
                    break

        for request_id, task in finished.items():
            self.assertEqual(task.state, umbra.TaskState.SUCCEEDED)
            self.assertEqual(revisions[request_id], list(range(1, task.revision + 1)))
        self.assertEqual({task.request_id for task in client.list_tasks(labels={"test": "many"})}, set(specs))
        self.assertGreater(proxy.break_count, 0)

    def test_calls_fail_over_from_silent_and_refusing_servers(self) -> None:
        silent = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        refusing = self.enterContext(socket.socket())
        refusing.bind(("127.0.0.1", 0))
        endpoints = [f"https://127.0.0.1:{server.getsockname()[1]}" for server in (silent, refusing)]

        self.assertEqual(self.connect_to(endpoints + self.config["endpoints"]).submit("over", SPEC).request_id, "over")
        with self.assertRaises(umbra.UmbraError) as raised:
            self.connect_to(endpoints[1:], retry_timeout=0.1).get_task("over")
        self.assertEqual(raised.exception.code, "unavailable")

    def test_input_and_outputs_survive_broken_connections(self) -> None:
        client, proxy = self.connect_unreliably(max_bytes=4_000_000)
        content = random.Random(1).randbytes(5_000_000)
        (self.directory / "scene.bin").write_bytes(content)
        script = 'mkdir out && cp "$UMBRA_INPUT_DIR/in" out/copy && : > out/empty && echo copied'
        spec = replace(
            SPEC,
            synthetic=False,
            command=["/bin/sh", "-c", script],
            duration=timedelta(minutes=1),
            inputs={"in": client.upload(self.directory / "scene.bin")},
            output_paths=["out"],
        )
        client.submit("copy", spec)

        task = client.wait("copy")

        self.assertEqual((task.state, task.exit_code), (umbra.TaskState.SUCCEEDED, 0), task.failure)
        paths = client.download_outputs("copy", self.directory / "results")
        self.assertEqual({path.name: path.read_bytes() for path in paths}, {"copy": content, "empty": b""})
        self.assertEqual(b"".join(data for _, data in client.read_logs("copy")), b"copied\n")
        self.assertGreaterEqual(proxy.break_count, 2)

    def produce_output(self, request_id: str) -> bytes:
        """Run a task whose only output, numbers, has the returned content."""
        command = ["/bin/sh", "-c", "seq 1000000 > numbers"]
        spec = replace(SPEC, synthetic=False, command=command, duration=timedelta(minutes=1), output_paths=["numbers"])
        self.client.submit(request_id, spec)
        self.assertEqual(self.client.wait(request_id).state, umbra.TaskState.SUCCEEDED)
        return "".join(f"{number}\n" for number in range(1, 1_000_001)).encode()

    def test_overlapping_downloads_each_return_the_whole_output(self) -> None:
        content = self.produce_output("overlapping")

        with ThreadPoolExecutor(4) as executor:
            downloads = [executor.submit(self.client.download_outputs, "overlapping", self.directory) for _ in range(4)]
            results = [download.result()[0].read_bytes() == content for download in downloads]

        self.assertEqual((results, len(list(self.directory.iterdir()))), ([True] * 4, 1))

    def test_download_refuses_wrong_bytes_from_the_network_and_replaces_those_on_disk(self) -> None:
        content = self.produce_output("damaged")
        with (
            corrupt_downloads(lambda data: data.replace(b"7", b"8")),
            self.assertRaisesRegex(umbra.UmbraError, "data_loss.*sha256"),
        ):
            self.client.download_outputs("damaged", self.directory)
        self.assertEqual(list(self.directory.iterdir()), [])
        with (
            corrupt_downloads(lambda _: b"wrong"),
            self.assertRaisesRegex(umbra.UmbraError, "does not start at offset 5"),
        ):
            self.client.download_outputs("damaged", self.directory)
        self.assertEqual([path.read_bytes() for path in self.directory.iterdir()], [b"wrong"])

        (path,) = self.client.download_outputs("damaged", self.directory)

        self.assertTrue(path.read_bytes() == content)

    def test_calls_fail_over_from_an_untrusted_certificate(self) -> None:
        # The certificates do not name this host.
        proxy = UnreliableProxy(self.config["endpoints"][0], 1 << 30, host="127.0.0.3")
        self.addCleanup(proxy.close)

        client = self.connect_to([proxy.endpoint, *self.config["endpoints"]])

        self.assertEqual(client.submit("trusted", SPEC).request_id, "trusted")
        with self.assertRaisesRegex(umbra.UmbraError, "unauthenticated.*not trusted"):
            self.connect_to([proxy.endpoint, proxy.endpoint]).get_task("trusted")

    def test_revoked_server_cannot_void_the_others(self) -> None:
        first, second, revoked = ServerIdentity("a", 0), ServerIdentity("b", 0), ServerIdentity("c", 4)
        lists = {first: {"c": 5}, second: {"c": 5}, revoked: {"a": 9, "b": 9}}
        verdicts = [is_revoked(lists, server) for server in (first, second, revoked, ServerIdentity("c", 5))]
        self.assertEqual(verdicts, [False, False, True, False])

    def test_calls_carry_the_directory_revision(self) -> None:
        client = self.connect_to(self.config["endpoints"])
        deadline = time.monotonic() + 60
        with mock.patch.object(HTTPSConnection, "request", autospec=True, side_effect=HTTPSConnection.request) as send:
            while not any(
                int(call.args[-1].get("Umbra-Directory-Revision", 0))
                for call in send.call_args_list
                if call.args[1] == "POST"
            ):
                self.assertLess(time.monotonic(), deadline, "no call has a revision")
                client.list_artifacts()

    def test_late_deletion_spares_a_later_upload(self) -> None:
        path = self.directory / "replaced"
        path.write_bytes(b"data")
        self.client.upload(path)
        transport = self.client._transport
        with mock.patch.object(transport, "call", wraps=transport.call) as call:
            self.client.delete_artifact("replaced")
        self.client.upload(path)

        with self.assertRaisesRegex(umbra.UmbraError, "not_found"):
            transport.call(*call.call_args.args)

        self.assertIn("replaced", self.client.list_artifacts())
        self.client.delete_artifact("replaced")

    def test_outputs_stay_in_their_directory(self) -> None:
        results = self.directory / "results"
        results.mkdir()
        (results / "link").symlink_to(self.directory)
        for name in ["../file", str(self.directory / "file"), "link/file", "..", ""]:
            with self.subTest(name), self.assertRaises(ValueError):
                resolve_output_path(results, name)

    def test_spec_refuses_ambiguous_values(self) -> None:
        with self.assertRaisesRegex(ValueError, "time zone"):
            replace(SPEC, deadline=datetime(2030, 1, 1))
        with self.assertRaisesRegex(TypeError, "expected a list"):
            replace(SPEC, synthetic=False, command="echo hello")
