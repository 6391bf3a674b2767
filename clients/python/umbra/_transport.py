"""Connect over HTTP/1.1, with failover and retries."""

import json
import math
import os
import random
import re
import socket
import ssl
import struct
import threading
import time
import uuid
from collections import deque
from collections.abc import Callable, Generator, Iterator, Sequence
from contextlib import closing, contextmanager, nullcontext, suppress
from http import HTTPStatus
from http.client import HTTPException, HTTPResponse, HTTPSConnection, IncompleteRead
from pathlib import Path
from urllib.parse import urlsplit

from umbra._codec import JSON_CODEC, Codec
from umbra._fork import ForkSafeConnection
from umbra._model import Message
from umbra._revocation import RevocationChecker, read_server_identity

MAX_BACKOFF_SECONDS = 1.0
MAX_MESSAGE_BYTES = 256 << 20
ENVELOPE_HEADER = struct.Struct(">BI")
END_OF_STREAM_FLAG = 0x02
# A call with a timeout above PROBE_TIMEOUT_SECONDS checks that its server is alive while it waits for the response.
PROBE_INTERVAL_SECONDS = 2
PROBE_TIMEOUT_SECONDS = 15
UNKNOWN_FIELD_PATTERN = re.compile(r'unmarshal\b.*\bunknown field ("\w+")')


class UmbraError(Exception):
    """A call that failed. code is a Connect error code, such as "not_found"."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"

    @property
    def is_retryable(self) -> bool:
        """Whether the cluster was unreachable or overloaded. The call may have taken effect, and is safe to repeat."""
        # Connect reports an oversized message with the code of overload.
        is_overload = self.code == "resource_exhausted" and "larger than configured max" not in self.message
        return is_overload or self.code in ("unavailable", "deadline_exceeded")


class CertificateError(UmbraError):
    """A server that was sent nothing, because its certificate is not trusted or is revoked."""


def parse_endpoint(endpoint: str) -> str:
    url = urlsplit(endpoint.strip() if "://" in endpoint else f"https://{endpoint.strip()}")
    if url.scheme != "https" or not url.hostname or url.port == 0 or url.path.strip("/"):
        raise ValueError(f"endpoint is {endpoint!r}, expected https://host:port")
    return url.netloc


class Server:
    """One server and its idle connections."""

    def __init__(self, address: str, tls_context: ssl.SSLContext, revocations: RevocationChecker) -> None:
        self._address = address
        self._tls_context = tls_context
        self._revocations = revocations
        self._idle_connections: deque[HTTPSConnection] = deque()

    @contextmanager
    def post(self, method: str, headers: dict[str, str], body: bytes, timeout: float) -> Iterator[HTTPResponse]:
        """Yield a successful response. Every failure, also while it is read, becomes an UmbraError."""
        try:
            connection = self._idle_connections.pop()
        except IndexError:
            connection = ForkSafeConnection(self._address, context=self._tls_context)
        is_reusable = False
        try:
            connection.timeout = timeout
            if connection.sock is None:
                connection.connect()
            connection.sock.settimeout(timeout)
            if self._revocations.is_revoked(read_server_identity(connection)):
                raise CertificateError("unauthenticated", f"the certificate of {self._address} is revoked")
            # A server that was rolled back to when it was a shard's only replica then refuses the call.
            headers = {**headers, "Umbra-Directory-Revision": str(self._revocations.get_directory_revision())}
            with self._monitor_liveness(connection.sock) if timeout > PROBE_TIMEOUT_SECONDS else nullcontext():
                connection.request("POST", f"/umbra.v1.{method}", body, headers)
                response = connection.getresponse()
            if response.status != HTTPStatus.OK:
                raise parse_error(response)
            yield response
            is_reusable = response.isclosed()
        except ssl.SSLCertVerificationError as error:
            raise CertificateError(
                "unauthenticated", f"the certificate of {self._address} is not trusted: {error}"
            ) from error
        except (OSError, HTTPException) as error:
            self.close()
            raise UmbraError("unavailable", f"server {self._address}: {error!r}") from error
        finally:
            if is_reusable:
                self._idle_connections.append(connection)
            else:
                connection.close()

    @contextmanager
    def _monitor_liveness(self, call_socket: socket.socket) -> Iterator[None]:
        """Shut down call_socket if the server stops answering on another connection."""
        finished = threading.Event()

        def probe_server() -> None:
            probe = ForkSafeConnection(self._address, context=self._tls_context, timeout=PROBE_TIMEOUT_SECONDS)
            with duplicate, closing(probe):
                try:
                    while not finished.wait(PROBE_INTERVAL_SECONDS):
                        probe.request("GET", "/healthz")
                        probe.getresponse().read()
                except (OSError, HTTPException):
                    if not finished.is_set():
                        with suppress(OSError):
                            duplicate.shutdown(socket.SHUT_RDWR)

        # The thread must touch neither the TLS state nor a descriptor that the caller may close.
        duplicate = socket.fromfd(call_socket.fileno(), call_socket.family, call_socket.type)
        duplicate.setblocking(False)  # The two descriptors share that mode.
        thread = threading.Thread(target=probe_server, daemon=True)
        thread.start()
        try:
            yield
        finally:
            finished.set()

    def close(self) -> None:
        with suppress(IndexError):
            while True:
                self._idle_connections.pop().close()


def convert_error(code: str, message: str) -> UmbraError:
    """Return the error that a server has sent. This client sends only the fields of its own release."""
    if code == "invalid_argument" and (match := UNKNOWN_FIELD_PATTERN.match(message)):
        cause = f"the server runs an earlier release than this client, which lacks the field {match[1]}"
        return UmbraError("failed_precondition", f"{cause}; upgrade the cluster, or install the client of its release")
    return UmbraError(code, message)


def parse_error(response: HTTPResponse) -> UmbraError:
    body = response.read(MAX_MESSAGE_BYTES)
    with suppress(ValueError, KeyError, TypeError):
        error = json.loads(body)
        return convert_error(error["code"], error.get("message", ""))
    code = "unavailable" if response.status >= HTTPStatus.BAD_GATEWAY else "unknown"
    return UmbraError(code, f"HTTP status {response.status}: {body[:200].decode(errors='replace')}")


def read_exactly(response: HTTPResponse, byte_count: int) -> bytes:
    data = response.read(byte_count)
    if len(data) < byte_count:
        raise IncompleteRead(data, byte_count - len(data))
    return data


class Transport:
    """Calls whichever server answers. It is safe to share between threads, and to use after a fork."""

    def __init__(self, endpoints: Sequence[str], ca_file: Path, token: str, retry_timeout: float) -> None:
        if not endpoints:
            raise ValueError("endpoints is empty, expected the URL of each server")
        tls_context = ssl.create_default_context(cadata=ca_file.read_text(encoding="utf-8-sig"))
        tls_context.minimum_version = ssl.TLSVersion.TLSv1_3
        self._addresses, self._tls_context = [parse_endpoint(endpoint) for endpoint in endpoints], tls_context
        self._servers_by_process: dict[int, list[Server]] = {}
        self._preferred_index = 0
        self._authorization = f"Bearer {token.strip()}"
        self._retry_timeout = retry_timeout

    @property
    def _servers(self) -> list[Server]:
        """The servers of this process. On a connection that it inherited, it could read another process's response."""
        process_id = os.getpid()
        if process_id not in self._servers_by_process:
            revocations = RevocationChecker(self._addresses, self._tls_context)
            servers = [Server(address, self._tls_context, revocations) for address in self._addresses]
            self._servers_by_process.setdefault(process_id, servers)
        return self._servers_by_process[process_id]

    def close(self) -> None:
        for server in self._servers:
            server.close()

    def call(
        self,
        method: str,
        request: Message,
        silence_timeout: float = 2,
        deadline: float = math.inf,
        codec: Codec = JSON_CODEC,
    ) -> Message:
        """Return the response of a unary method. After deadline, a time.monotonic value, a retry is a TimeoutError."""
        return self.call_until_complete(method, lambda: request, lambda _: None, silence_timeout, deadline, codec)

    def call_until_complete(
        self,
        method: str,
        get_request: Callable[[], Message],
        handle_response: Callable[[Message], None],
        silence_timeout: float = 2,
        deadline: float = math.inf,
        codec: Codec = JSON_CODEC,
    ) -> Message:
        """Like call, and also retry with a new request while handle_response raises a retryable UmbraError."""
        headers = {
            "Authorization": self._authorization,
            "Content-Type": f"application/{codec.name}",
            "Idempotency-Key": str(uuid.uuid4()),
        }

        def attempt(server: Server, timeout: float) -> Iterator[Message]:
            with server.post(method, headers, codec.encode_request(get_request()), timeout) as response:
                content = response.read()
            message = codec.decode_response(content)
            handle_response(message)
            yield message

        (message,) = self._retry(attempt, silence_timeout, deadline)
        return message

    def stream(
        self,
        method: str,
        get_request: Callable[[], Message],
        silence_timeout: float,
        deadline: float = math.inf,
        codec: Codec = JSON_CODEC,
    ) -> Generator[Message, None, None]:
        """Yield the responses of a streaming method. After a break, get_request says where to resume."""
        headers = {"Authorization": self._authorization, "Content-Type": f"application/connect+{codec.name}"}

        def attempt(server: Server, timeout: float) -> Iterator[Message]:
            body = codec.encode_request(get_request())
            with server.post(method, headers, ENVELOPE_HEADER.pack(0, len(body)) + body, timeout) as response:
                while True:
                    flags, length = ENVELOPE_HEADER.unpack(read_exactly(response, ENVELOPE_HEADER.size))
                    if length > MAX_MESSAGE_BYTES:
                        raise UmbraError("internal", f"a message has {length} bytes, above {MAX_MESSAGE_BYTES}")
                    content = read_exactly(response, length)
                    if flags & END_OF_STREAM_FLAG:
                        response.read()
                        break
                    yield codec.decode_response(content)
            if error := json.loads(content).get("error"):
                raise convert_error(error.get("code", "unknown"), error.get("message", ""))

        return self._retry(attempt, silence_timeout, deadline)

    def _retry(
        self, attempt: Callable[[Server, float], Iterator[Message]], silence_timeout: float, deadline: float
    ) -> Generator[Message, None, None]:
        """Repeat attempt on the next server until it completes, or yields nothing for the retry timeout.

        Once every server has failed, it backs off and doubles the silence timeout, so that a slow call completes.
        It fails at once if no server has a trusted certificate.
        A connection error does not replace the refusal, with the same code, of a server that is still reachable.
        """
        progress_time, failure_count = time.monotonic(), 0
        untrusted_indexes: set[int] = set()
        refusal: UmbraError | None = None
        refusal_index = 0
        while True:
            index, round_count = self._preferred_index, min(failure_count // len(self._servers), 10)
            max_timeout = max(silence_timeout, min(self._retry_timeout, deadline - time.monotonic()))
            timeout = min(silence_timeout * 2**round_count, max_timeout)
            try:
                for message in attempt(self._servers[index], timeout):
                    yield message
                    progress_time, failure_count, refusal = time.monotonic(), 0, None
                return
            except UmbraError as error:
                is_untrusted = isinstance(error, CertificateError)
                if is_untrusted:
                    untrusted_indexes.add(index)
                if not (error.is_retryable or is_untrusted) or len(untrusted_indexes) == len(self._servers):
                    raise
                self._preferred_index = (index + 1) % len(self._servers)
                if not (is_untrusted or isinstance(error.__cause__, OSError | HTTPException)):
                    refusal, refusal_index = error, index
                elif index == refusal_index:
                    refusal = None
                cause = refusal if refusal and refusal.code == error.code else error
                if time.monotonic() > deadline and not is_untrusted:
                    raise TimeoutError(f"the timeout has passed, and the last attempt failed with {cause}") from cause
                failure_count += 1
                is_overdue = time.monotonic() - progress_time > self._retry_timeout
                # The error of a server that may recover says that the call is worth repeating.
                if failure_count >= len(self._servers) and is_overdue and not is_untrusted:
                    raise cause from cause.__cause__
                if failure_count % len(self._servers) == 0 or error.code == "resource_exhausted":
                    time.sleep(random.uniform(0, min(MAX_BACKOFF_SECONDS, 0.05 * 2**round_count)))
