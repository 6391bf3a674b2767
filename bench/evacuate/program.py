"""A crash-safe program with a state of one KIND and about BYTES.

It logs each gap between two of its steps. An instance that has resumed checks the whole
state after CHECK_DELAY seconds, and exits.
"""

import json
import os
import random
import sqlite3
import struct
import subprocess
import sys
import time
import zlib

KIND, BYTES, CHECK_DELAY = sys.argv[1], int(sys.argv[2]), float(sys.argv[3])
BLOCK_BYTES = 1 << 16
NOISE = os.urandom(1 << 24)


def seal(content):
    """Return content, followed by its CRC."""
    return content + struct.pack("<I", zlib.crc32(content))


def is_sealed(block):
    return zlib.crc32(block) == 0x2144DF1C


def make_block():
    """Return a distinct, incompressible block that ends in its CRC."""
    offset = random.randrange(len(NOISE) - BLOCK_BYTES)
    return seal(os.urandom(8) + NOISE[offset : offset + BLOCK_BYTES - 12])


def is_intact(path):
    with open(path, "rb") as file:
        return all(is_sealed(block) for block in iter(lambda: file.read(BLOCK_BYTES), b""))


def make_line():
    return json.dumps({"time": time.time(), "tile": random.randrange(10**6), "status": "finished", "cloud_cover": random.random()})


class Array:
    """One file, whose blocks are overwritten at random."""

    def __init__(self):
        self.file = os.open("array", os.O_WRONLY | os.O_CREAT)

    def fill(self):
        for _ in range(BYTES // BLOCK_BYTES):
            os.write(self.file, make_block())

    def step(self):
        os.pwrite(self.file, make_block(), random.randrange(BYTES // BLOCK_BYTES) * BLOCK_BYTES)

    def check(self):
        return os.path.getsize("array") == BYTES // BLOCK_BYTES * BLOCK_BYTES and is_intact("array")


class Tiles:
    """Files of 256 KiB, which are replaced by renaming."""

    count = BYTES // (4 * BLOCK_BYTES)

    def write(self, index):
        with open("new", "wb") as file:
            file.write(b"".join(make_block() for _ in range(4)))
        os.rename("new", f"tile-{index}")

    def fill(self):
        for index in range(self.count):
            self.write(index)

    def step(self):
        if random.random() < 0.25:
            self.write(random.randrange(self.count))

    def check(self):
        return all(is_intact(f"tile-{index}") for index in range(self.count))


class Log:
    """JSON lines, which are appended."""

    def __init__(self):
        self.file = open("log", "ab", buffering=0)

    def fill(self):
        while self.file.tell() < BYTES:
            self.step()

    def step(self):
        self.file.write("".join(make_line() + "\n" for _ in range(200)).encode())

    def check(self):
        with open("log", "rb") as file:
            return self.file.tell() >= BYTES and all(line.startswith(b'{"time"') and line.endswith(b"}\n") for line in file)


class Database:
    """SQLite, with transfers between random accounts."""

    count = BYTES // 1030

    def __init__(self):
        self.database = sqlite3.connect("accounts.db")
        self.database.execute("pragma synchronous = off")

    def fill(self):
        self.database.execute("create table account(id integer primary key, balance, history)")
        rows = ((index, "".join(make_line() for _ in range(10))[:1000]) for index in range(self.count))
        with self.database:
            self.database.executemany("insert into account values(?, 0, ?)", rows)

    def step(self):
        with self.database:
            for amount in 1, -1:
                self.database.execute("update account set balance = balance + ? where id = ?", (amount, random.randrange(self.count)))

    def check(self):
        totals = self.database.execute("select count(*), sum(balance) from account").fetchone()
        return totals == (self.count, 0) and self.database.execute("pragma quick_check").fetchone() == ("ok",)


class Memory:
    """Blocks in memory, which are overwritten at random. The program saves nothing, so it needs process mode."""

    count = BYTES // BLOCK_BYTES

    def fill(self):
        self.blocks = memoryview(bytearray(self.count * BLOCK_BYTES))
        for index in range(self.count):
            self.write(index)

    def write(self, index):
        # No two pages are equal, since an image stores each distinct page once.
        self.blocks[index * BLOCK_BYTES : (index + 1) * BLOCK_BYTES] = seal(random.randbytes(BLOCK_BYTES - 4))

    def step(self):
        self.write(random.randrange(self.count))

    def check(self):
        return all(is_sealed(self.blocks[index * BLOCK_BYTES : (index + 1) * BLOCK_BYTES]) for index in range(self.count))


state = {"array": Array, "tiles": Tiles, "log": Log, "database": Database, "memory": Memory}[KIND]()
clock = os.open("clock", os.O_RDWR | os.O_CREAT)
saved_time = os.read(clock, 8)
if KIND == "memory" or os.environ["UMBRA_EPOCH"] == "1":
    state.fill()
    print("ready", flush=True)
elif not saved_time:
    sys.exit("the state is lost")
stepped_at = struct.unpack("d", saved_time)[0] if saved_time else time.time()
check_at = time.time() + CHECK_DELAY if saved_time else float("inf")
while stepped_at < check_at:
    previous, stepped_at = stepped_at, time.time()
    if stepped_at - previous > 0.1:
        print("gap", previous, stepped_at - previous, flush=True)
    os.pwrite(clock, struct.pack("d", stepped_at), 0)
    if KIND == "memory" and stepped_at - previous > 0.1 and check_at == float("inf"):
        if subprocess.check_output(["umbra", "job", "epoch"]).strip() != b"1":
            check_at = stepped_at + CHECK_DELAY
    state.step()
    time.sleep(0.05)
sys.exit(0 if state.check() else "the state is damaged")
