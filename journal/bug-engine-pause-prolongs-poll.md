# A pause of the engine prolonged a poll

**Found** by an independent test of the engine. A throttled job's `poll` lasted several times its timeout.

**Cause.** gVisor restarted `poll`, `ppoll`, `select`, `pselect` and a relative futex wait with the time that remained when the pause began.

**Fix.** With `15-poll-deadlines.patch` they continue like other paused calls, with their deadline. Images keep their format.

Outside process mode, Linux restarts `select`, `pselect` and `ppoll` in the same way. That has [its own fix](bug-pause-prolongs-select.md).

**Test.** `TestTimeoutsInTheEngineCountAPause`.
