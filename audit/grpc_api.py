"""A recording client that calls through the Go client, in the process of relay/main.go."""

import itertools
import json
import queue
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path

from api import CODE_NAMES, CallError, Client, Json, Recorder


class GrpcClient(Client):
    """The Go client chooses the servers, and retries by itself for up to 15 s."""

    transport = "grpc"

    def __init__(self, relay_path: Path, config_path: Path, recorder: Recorder) -> None:
        super().__init__(config_path, recorder)
        self.relay_path = relay_path
        self._relay = subprocess.Popen([relay_path, config_path], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self._call_ids = itertools.count()
        self._replies: dict[int, queue.SimpleQueue[Json]] = {}
        threading.Thread(target=self._dispatch_replies, daemon=True).start()

    def close(self) -> None:
        self._relay.kill()
        self._relay.wait()

    def _dispatch_replies(self) -> None:
        assert self._relay.stdout
        for reply in map(json.loads, self._relay.stdout):
            if replies := self._replies.get(reply["id"]):
                replies.put(reply)
        for replies in list(self._replies.values()):
            replies.put({"code": CODE_NAMES.index("internal"), "message": "the relay exited"})

    def _run_call(self, tenant: str, method: str, request: Json, copy_count: int = 1) -> Iterator[Json]:
        assert self._relay.stdin
        call_id = next(self._call_ids)
        replies = self._replies[call_id] = queue.SimpleQueue()
        call = {"id": call_id, "token": self.tokens[tenant], "method": method, "request": request}
        try:
            self._relay.stdin.write(json.dumps(call | {"copy_count": copy_count}).encode() + b"\n")
            self._relay.stdin.flush()
            while "response" in (reply := replies.get()):
                yield reply["response"]
        finally:
            del self._replies[call_id]
        if reply["code"]:
            raise CallError(CODE_NAMES[reply["code"]], reply["message"])

    def send_call(self, tenant: str, method: str, request: Json, endpoint: str) -> Json:
        (response,) = self._run_call(tenant, method, request)
        return response

    def read_stream(self, tenant: str, method: str, request: Json, endpoint: str = "") -> Iterator[Json]:
        return self._run_call(tenant, method, request)

    def submit_on_stream(self, tenant: str, requests: list[Json], copy_count: int, is_unordered: bool = False) -> None:
        """Sends one pipelined batch of copy_count copies for each request, and records each request's result."""
        with self.record_submissions(tenant, requests, "stream") as results:
            batch = {"requests": requests, "unordered": is_unordered}
            (response,) = self._run_call(tenant, "TaskService/SubmitTasks", batch, copy_count)
            results += response["results"]
