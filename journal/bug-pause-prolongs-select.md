# A pause prolonged the timeout of select

**Found** during the fix of [the same bug in the engine](bug-engine-pause-prolongs-poll.md). Outside process mode, the timeout of `select`, `pselect` and `ppoll` did not count pauses.

**Cause.** At a stop, Linux writes the remaining time to the job's memory, and later restarts the call with it.

**Fix.** Before it resumes the thread, the freezer subtracts the duration of the stop from that value. On arm64 it identifies no call, so there this remains a part of `pause-interrupts-calls-on-arm64`.

**Cost.** One read and one write of 16 bytes for each such thread and stop.

**Test.** `TestTimeoutOfSelectCountsAPause`.
