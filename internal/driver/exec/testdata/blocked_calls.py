"""Block one thread in each call until the file "go" exists, and print the calls whose result is wrong."""

import ctypes
import os
import select
import socket
import struct
import sys
import threading
import time
from collections.abc import Callable

libc = ctypes.CDLL(None)  # Python itself would repeat a call after EINTR.
DATA = os.urandom(12_000_000)
checks: dict[str, Callable[[], bool]] = {}


def start_call(name: str, call: Callable[[], bool], release: Callable[[], object]) -> None:
    results: list[bool] = []
    thread = threading.Thread(target=lambda: results.append(call()), daemon=True)
    thread.start()

    def check_result() -> bool:
        if results or release() is False:
            return False
        thread.join()
        return results == [True]

    checks[name] = check_result


def connect_tcp() -> tuple[socket.socket, socket.socket]:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return socket.create_connection(server.getsockname()), server.accept()[0]


def start_send(name: str, pair: tuple[socket.socket, socket.socket], send: Callable[[socket.socket], int]) -> None:
    start_call(name, lambda: send(pair[0]) == len(DATA), lambda: pair[1].recv(len(DATA), socket.MSG_WAITALL) == DATA)


def start_receive(name: str, pair: tuple[socket.socket, socket.socket], receive: Callable[[socket.socket], bytes]) -> None:
    pair[0].sendall(DATA[:100])
    start_call(name, lambda: receive(pair[1]) == DATA[:200], lambda: pair[0].sendall(DATA[100:200]))


with open("/tmp/data", "wb") as file:
    file.write(DATA)
source = os.open("/tmp/data", os.O_RDONLY)
for connect in (socket.socketpair, connect_tcp):
    family = connect.__name__
    start_send(f"send {family}", connect(), lambda end: end.send(DATA))
    start_send(f"sendmsg {family}", connect(), lambda end: end.sendmsg([DATA[:9], DATA[9:]]))
    start_send(f"writev {family}", connect(), lambda end: os.writev(end.fileno(), [DATA[:9], DATA[9:]]))
    start_send(f"sendfile {family}", connect(), lambda end: os.sendfile(end.fileno(), source, 0, len(DATA)))
    start_receive(f"recv {family}", connect(), lambda end: end.recv(200, socket.MSG_WAITALL))
    start_receive(f"recvmsg {family}", connect(), lambda end: end.recvmsg(200, 64, socket.MSG_WAITALL)[0])

listener = socket.create_server(("127.0.0.1", 0))
start_call("accept", lambda: libc.accept(listener.fileno(), None, None) > 0, lambda: socket.create_connection(listener.getsockname()))
os.mkfifo("/tmp/fifo")
start_call("open", lambda: libc.open(b"/tmp/fifo", os.O_RDONLY) > 0, lambda: os.open("/tmp/fifo", os.O_WRONLY))
queue = libc.msgget(0, 0o600)
start_call("msgrcv", lambda: libc.msgrcv(queue, ctypes.create_string_buffer(16), 8, 0, 0) == 8, lambda: libc.msgsnd(queue, struct.pack("qq", 1, 2), 8, 0))
poller, event = select.epoll(), os.eventfd(0)
poller.register(event, select.EPOLLIN)
start_call("epoll_wait", lambda: libc.epoll_wait(poller.fileno(), ctypes.create_string_buffer(16), 1, 600_000) == 1, lambda: os.eventfd_write(event, 1))

time.sleep(0.5)  # A call that blocks only after the save passes, too.
print("waiting", flush=True)
while not os.path.exists("go"):
    time.sleep(0.01)
print("wrong:", [name for name, check in checks.items() if not check()])
sys.stdout.flush()
os._exit(0)
