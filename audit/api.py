"""A client of the JSON API that records every call. It never retries unless it is told to."""

import http.client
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
RETRYABLE_CODES = {"unavailable", "resource_exhausted", "no_reply"}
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

    def __init__(self, config_path: Path, recorder: Recorder) -> None:
        self.config: Json = json.loads(config_path.read_text())
        self.recorder = recorder
        self._context = ssl.create_default_context(cafile=config_path.parent / self.config["ca_file"])
        self._idle_connections: dict[str, list[http.client.HTTPSConnection]] = {}

    def _connect(self, endpoint: str) -> http.client.HTTPSConnection:
        return http.client.HTTPSConnection(
            urlsplit(endpoint).netloc, context=self._context, timeout=CALL_TIMEOUT_SECONDS
        )

    def _build_headers(self, tenant: str, content_type: str) -> dict[str, str]:
        token = self.config["tenant_tokens"][tenant] if tenant else self.config["operator_token"]
        return {"Authorization": f"Bearer {token}", "Content-Type": content_type}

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
        endpoint = random.choice(self.config["endpoints"])
        event: Json = {"start": time.time(), "tenant": tenant, "method": method, "endpoint": endpoint}
        event["request"] = {key: value for key, value in request.items() if key != "data"}
        try:
            response = self.send_call(tenant, method, request, endpoint)
        except CallError as error:
            self.recorder.record_event("call", **event, code=error.code, message=str(error), response={})
            raise
        self.recorder.record_event("call", **event, code="ok", response=response)
        return response

    def call_with_retries(self, tenant: str, method: str, request: Json, timeout_seconds: float = 90) -> Json:
        deadline = time.time() + timeout_seconds
        while True:
            try:
                return self.call_once(tenant, method, request)
            except CallError as error:
                if error.code not in RETRYABLE_CODES or time.time() > deadline:
                    raise
                time.sleep(0.1)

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
