"""A TCP proxy that delays, stalls or breaks its connections."""

import contextlib
import queue
import socket
import threading
import time
from collections.abc import Callable, Iterator


def start_thread(function: Callable[..., None], *arguments: object) -> None:
    threading.Thread(target=function, args=arguments, daemon=True).start()


class Proxy:
    """Forwards each connection from address, on loopback, to target_address."""

    def __init__(self, target_address: str) -> None:
        host, port = target_address.rsplit(":", 1)
        self._target = (host, int(port))
        self._listener = socket.create_server(("127.0.0.1", 0))
        self._sockets: list[socket.socket] = []
        self._is_forwarding = threading.Event()
        self._is_forwarding.set()
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        self.request_delay_seconds = 0.0
        start_thread(self._accept_connections)

    def _accept_connections(self) -> None:
        with contextlib.suppress(OSError):  # The listener is closed.
            while True:
                start_thread(self._serve_connection, self._listener.accept()[0])

    def _serve_connection(self, client: socket.socket) -> None:
        with client, contextlib.suppress(OSError), socket.create_connection(self._target) as server:
            self._sockets += [client, server]
            start_thread(self._forward_bytes, server, client, False)
            self._forward_bytes(client, server, True)

    def _forward_bytes(self, source: socket.socket, destination: socket.socket, is_request: bool) -> None:
        pending: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()

        def read_source() -> None:
            with contextlib.suppress(OSError):
                while data := source.recv(65536):
                    pending.put((time.time() + is_request * self.request_delay_seconds, data))
            pending.put((0, b""))

        start_thread(read_source)
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for due_time, data in iter(pending.get, (0, b"")):
                time.sleep(max(0, due_time - time.time()))
                self._is_forwarding.wait()
                destination.sendall(data)
            self._is_forwarding.wait()
            destination.shutdown(socket.SHUT_RDWR)

    @contextlib.contextmanager
    def stall_connections(self) -> Iterator[None]:
        """Holds back all bytes and closes, in both directions, until the block ends."""
        self._is_forwarding.clear()
        try:
            yield
        finally:
            self._is_forwarding.set()

    def break_connections(self) -> None:
        """Closes both sides of every connection, and drops the bytes that are held back."""
        while self._sockets:
            with contextlib.suppress(OSError):
                self._sockets.pop().shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()
        self.break_connections()
