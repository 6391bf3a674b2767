"""A client of the JSON API that records every call. It never retries unless it is told to."""

import contextlib
import http.client
import itertools
import json
import random
import ssl
import struct
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

Json = dict[str, Any]

OPERATOR = ""
RETRYABLE_CODES = {"unavailable", "resource_exhausted", "deadline_exceeded", "no_reply"}
# The Connect name of each gRPC status code, by its number.
CODE_NAMES = """ok canceled unknown invalid_argument deadline_exceeded not_found already_exists permission_denied
    resource_exhausted failed_precondition aborted out_of_range unimplemented internal unavailable data_loss
    unauthenticated""".split()  # noqa: SIM905
MISSING_RESULT: Json = {"errorCode": CODE_NAMES.index("internal"), "errorMessage": "the batch lacks a result"}
CALL_TIMEOUT_SECONDS = 4.0
END_OF_STREAM_FLAG = 2


class CallError(Exception):
    """A Connect error, or the code no_reply for a broken connection or a timeout."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code


class Recorder:
    """Appends events to a JSON Lines file, from any thread."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("w", buffering=1)
        self._lock = threading.Lock()

    def record_event(self, kind: str, **fields: Any) -> None:
        line = json.dumps({"kind": kind, "time": time.time(), **fields})
        with self._lock:
            self._file.write(line + "\n")


class Client:
    """Sends each call to a random server. It is safe for concurrent use."""

    transport = "json"

    def __init__(self, config_path: Path, recorder: Recorder) -> None:
        self.config: Json = json.loads(config_path.read_text())
        self.recorder = recorder
        self.tokens: dict[str, str] = {OPERATOR: self.config["operator_token"]}
        self.ca_path = config_path.parent / self.config["ca_file"]
        self._context = ssl.create_default_context(cafile=self.ca_path)
        self._idle_connections: dict[str, list[http.client.HTTPSConnection]] = {}

    def _connect(self, endpoint: str) -> http.client.HTTPSConnection:
        # The simulator's stream has no heartbeat.
        timeout = 30 if endpoint == self.config["simulator_endpoint"] else CALL_TIMEOUT_SECONDS
        return http.client.HTTPSConnection(urlsplit(endpoint).netloc, context=self._context, timeout=timeout)

    def _build_headers(self, tenant: str, content_type: str) -> dict[str, str]:
        return {"Authorization": f"Bearer {self.tokens[tenant]}", "Content-Type": content_type}

    def send_call(self, tenant: str, method: str, request: Json, endpoint: str) -> Json:
        """Makes one unrecorded call, and raises CallError if it fails."""
        idle_connections = self._idle_connections.setdefault(endpoint, [])
        try:
            connection = idle_connections.pop()
        except IndexError:
            connection = self._connect(endpoint)
        try:
            headers = self._build_headers(tenant, "application/json")
            connection.request("POST", f"/umbra.v1.{method}", json.dumps(request), headers)
            response = connection.getresponse()
            body: Json = json.loads(response.read())
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            idle_connections.clear()
            raise CallError("no_reply", repr(error)) from error
        idle_connections.append(connection)
        if response.status != 200:
            raise CallError(body["code"], body.get("message", ""))
        return body

    def call_once(self, tenant: str, method: str, request: Json) -> Json:
        """Makes one recorded call, and raises CallError if it fails."""
        is_for_simulator = method.startswith("SimulatorService/")
        endpoint = self.config["simulator_endpoint"] if is_for_simulator else random.choice(self.config["endpoints"])
        event: Json = {"start": time.time(), "tenant": tenant, "method": method, "endpoint": endpoint}
        event["transport"] = self.transport
        event["request"] = {key: value for key, value in request.items() if key != "data"}
        try:
            response = self.send_call(tenant, method, request, endpoint)
        except CallError as error:
            self.recorder.record_event("call", **event, code=error.code, message=str(error), response={})
            raise
        self.recorder.record_event("call", **event, code="ok", response=response)
        return response

    @contextlib.contextmanager
    def record_submissions(self, tenant: str, requests: list[Json], form: str) -> Iterator[list[Json]]:
        """Records a SubmitTask call for each request, from the SubmitResults that the caller adds to the list."""
        event: Json = {"start": time.time(), "tenant": tenant, "method": "TaskService/SubmitTask"}
        event["transport"] = f"{self.transport} {form}"
        results: list[Json] = []
        try:
            yield results
        except CallError as error:
            for request in requests:
                self.recorder.record_event(
                    "call", **event, request=request, code=error.code, message=str(error), response={}
                )
            raise
        for request, result in itertools.zip_longest(requests, results, fillvalue=MISSING_RESULT):
            code, message = CODE_NAMES[result.get("errorCode", 0)], result.get("errorMessage", "")
            response = {"task": result["task"]} if code == "ok" else {}
            self.recorder.record_event("call", **event, request=request, code=code, message=message, response=response)

    def submit_batch(self, tenant: str, requests: list[Json], is_unordered: bool) -> None:
        endpoint, batch = random.choice(self.config["endpoints"]), {"requests": requests, "unordered": is_unordered}
        with self.record_submissions(tenant, requests, "unordered batch" if is_unordered else "batch") as results:
            results += self.send_call(tenant, "TaskService/SubmitTaskBatch", batch, endpoint)["results"]

    def call_with_retries(self, tenant: str, method: str, request: Json, timeout_seconds: float = 90) -> Json:
        deadline = time.time() + timeout_seconds
        while True:
            try:
                return self.call_once(tenant, method, request)
            except CallError as error:
                if error.code not in RETRYABLE_CODES or time.time() > deadline:
                    raise
                time.sleep(0.1)

    def create_token(self, tenant: str) -> Json:
        request = {"role": "ROLE_TENANT" if tenant else "ROLE_OPERATOR", "tenant": tenant}
        return self.call_with_retries(OPERATOR, "TokenService/CreateToken", request)

    def list_pages(self, method: str, field: str) -> list[Json]:
        items: list[Json] = []
        request: Json = {"pageSize": 200}
        while True:
            page = self.call_with_retries(OPERATOR, method, request)
            items += page.get(field, [])
            if not page.get("nextPageToken"):
                return items
            request = {**request, "pageToken": page["nextPageToken"]}

    def read_stream(self, tenant: str, method: str, request: Json, endpoint: str = "") -> Iterator[Json]:
        """Yields the responses of a server stream, and raises CallError unless it ends normally."""
        connection = self._connect(endpoint or random.choice(self.config["endpoints"]))
        payload = json.dumps(request).encode()
        try:
            headers = self._build_headers(tenant, "application/connect+json")
            connection.request("POST", f"/umbra.v1.{method}", struct.pack(">BI", 0, len(payload)) + payload, headers)
            response = connection.getresponse()
            while True:
                flags, length = struct.unpack(">BI", response.read(5))
                message = json.loads(response.read(length))
                if flags & END_OF_STREAM_FLAG:
                    break
                yield message
        except (OSError, http.client.HTTPException, struct.error, ValueError) as error:
            raise CallError("no_reply", repr(error)) from error
        finally:
            connection.close()
        if "error" in message:
            raise CallError(message["error"]["code"], message["error"].get("message", ""))
