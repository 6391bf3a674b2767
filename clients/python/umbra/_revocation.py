"""Learns from each server which of the others have a revoked certificate."""

import json
import ssl
import threading
import time
from collections.abc import Mapping, Sequence
from contextlib import closing, suppress
from http.client import HTTPException, HTTPSConnection
from queue import Empty, SimpleQueue
from typing import Any, NamedTuple

from umbra._fork import ForkSafeConnection

REFRESH_SECONDS = 10
FETCH_TIMEOUT_SECONDS = 1
# How long a refresh waits for the other servers once a majority has answered.
MINORITY_TIMEOUT_SECONDS = 0.1
MAX_LIST_BYTES = 1 << 20


class ServerIdentity(NamedTuple):
    """What a server's certificate asserts."""

    name: str
    generation: int


RevocationLists = Mapping[ServerIdentity, Mapping[str, int]]
"""By reporting server, the lowest valid generation of each server that it lists."""


def read_server_identity(connection: HTTPSConnection) -> ServerIdentity:
    certificate: Any = connection.sock.getpeercert()
    subject = dict(attribute for attributes in certificate["subject"] for attribute in attributes)
    return ServerIdentity(subject.get("commonName", ""), int(subject.get("serialNumber", 0)))


def is_revoked(lists: RevocationLists, server: ServerIdentity) -> bool:
    """Believe one report, unless more servers list its reporter than its subject."""

    def list_reporters(subject: ServerIdentity) -> dict[str, ServerIdentity]:
        return {
            reporter.name: reporter
            for reporter, min_generations in lists.items()
            if subject.generation < min_generations.get(subject.name, 0)
        }

    reporters = list_reporters(server)
    return any(len(list_reporters(reporter)) <= len(reporters) for reporter in reporters.values())


class RevocationChecker:
    """Holds the lists of all servers. It is safe to share between threads."""

    def __init__(self, addresses: Sequence[str], tls_context: ssl.SSLContext) -> None:
        self._addresses, self._tls_context = addresses, tls_context
        self._lists: dict[ServerIdentity, dict[str, int]] = {}
        # By address, the servers that answered their last request, each with the revision of its directory.
        self._directory_revisions: dict[str, tuple[ServerIdentity, int]] = {}
        self._refresh_lock = threading.Lock()
        self._expiry_time = time.monotonic()

    def is_revoked(self, server: ServerIdentity) -> bool:
        with self._refresh_lock:
            # Only another server can report a revocation.
            if len(self._addresses) > 1 and time.monotonic() >= self._expiry_time:
                validity_seconds = REFRESH_SECONDS if self._refresh_lists() else FETCH_TIMEOUT_SECONDS
                self._expiry_time = time.monotonic() + validity_seconds
        return is_revoked(self._lists.copy(), server)

    def get_directory_revision(self) -> int:
        """Return the highest revision of the directory that a valid server reports, or 0."""
        lists, reports = self._lists.copy(), self._directory_revisions.copy().values()
        return max((revision for reporter, revision in reports if not is_revoked(lists, reporter)), default=0)

    def _refresh_lists(self) -> bool:
        """Report whether a majority of the servers answered."""
        results: SimpleQueue[bool] = SimpleQueue()
        for address in self._addresses:
            thread = threading.Thread(target=lambda to: results.put(self._fetch_list(to)), args=[address], daemon=True)
            thread.start()
        answer_count, majority_count = 0, len(self._addresses) // 2 + 1
        with suppress(Empty):
            for _ in self._addresses:
                has_majority = answer_count >= majority_count
                answer_count += results.get(timeout=MINORITY_TIMEOUT_SECONDS if has_majority else FETCH_TIMEOUT_SECONDS)
        return answer_count >= majority_count

    def _fetch_list(self, address: str) -> bool:
        """Report whether the server answered. The request has no token."""
        connection = ForkSafeConnection(address, context=self._tls_context, timeout=FETCH_TIMEOUT_SECONDS)
        try:
            with closing(connection):
                headers = {"Content-Type": "application/json"}
                connection.request("POST", "/umbra.v1.ClusterService/ListRevokedServers", b"{}", headers)
                reporter = read_server_identity(connection)
                response = json.loads(connection.getresponse().read(MAX_LIST_BYTES))
            self._directory_revisions[address] = reporter, int(response.get("directoryRevision", 0))
            if listed := response.get("minGenerations"):
                self._lists[reporter] = {name: int(generation) for name, generation in listed.items()}
        except (OSError, HTTPException, ValueError):
            self._directory_revisions.pop(address, None)
            return False
        return True
