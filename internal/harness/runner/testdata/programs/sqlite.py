"""Moves amounts between accounts in SQLite. It is crash-safe: each step is one transaction, whose pages spill to disk."""

import hashlib
import os
import sqlite3
import subprocess
import time

database = sqlite3.connect("accounts.db", isolation_level=None)
database.executescript(f"""
    PRAGMA journal_mode = {os.environ["JOURNAL_MODE"]};
    PRAGMA cache_size = 4;
    CREATE TABLE IF NOT EXISTS transfers (step INTEGER, account INTEGER, amount INTEGER, note TEXT);
    CREATE INDEX IF NOT EXISTS transfers_by_account ON transfers (account);
""")
(first_step,) = database.execute("SELECT count(DISTINCT step) FROM transfers").fetchone()
print("first step", first_step, flush=True)
for step in range(first_step, int(os.environ["STEP_COUNT"])):
    database.execute("BEGIN")
    (total,) = database.execute("SELECT coalesce(sum(abs(amount)), 1) FROM transfers").fetchone()
    rows = [(step, (total + index) % 97, total * index % 1009, "debit" * 40) for index in range(100)]
    database.executemany("INSERT INTO transfers VALUES (?, ?, ?, ?)", rows)
    time.sleep(float(os.environ["STEP_SECONDS"]))
    database.execute("INSERT INTO transfers SELECT step, 100, -sum(amount), 'credit' FROM transfers WHERE step = ?", [step])
    database.execute("COMMIT")
    subprocess.run(os.environ["CHECKPOINT_COMMAND"].split(), check=True)
with open("result", "w") as result:
    print(database.execute("PRAGMA integrity_check").fetchall(), file=result)
    print(hashlib.sha256("\n".join(database.iterdump()).encode()).hexdigest(), file=result)
