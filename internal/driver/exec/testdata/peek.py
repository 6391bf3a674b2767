"""Peeks at streams, and prints the cases whose result is wrong. The peers act once the file "go" exists."""

import os
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor


def peek_header(receiver: socket.socket) -> bytes:
    return receiver.recv(8, socket.MSG_PEEK | socket.MSG_WAITALL)


server = socket.create_server(("127.0.0.1", 0))
pairs = {name: (socket.create_connection(server.getsockname()), server.accept()[0]) for name in ("data", "end", "timeout")}
pairs |= {"unix": socket.socketpair(), "unix writes": socket.socketpair()}
for sender, _ in pairs.values():
    sender.send(b"abcd")
pairs["unix writes"][0].send(b"efgh")
pairs["timeout"][1].setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("qq", 0, 100_000))
with ThreadPoolExecutor(len(pairs)) as executor:
    results = {name: executor.submit(peek_header, receiver) for name, (_, receiver) in pairs.items()}
    results["timeout"].result()
    print("waiting", flush=True)
    while not os.path.exists("go"):
        time.sleep(0.01)
    pairs["data"][0].send(b"efgh")
    pairs["end"][0].close()
expected = {"data": b"abcdefgh", "unix writes": b"abcdefgh"}
print("wrong:", [(name, future.result()) for name, future in results.items() if future.result() != expected.get(name, b"abcd")])
