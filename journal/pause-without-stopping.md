# Pausing a job without waking its threads

**Problem.** The four `pause-*` known issues have one cause: `PTRACE_INTERRUPT` wakes a sleeping thread, as the cgroup freezer does. A review proposed to hold a job with the least CPU quota instead,
to accept the capture if the job has not run, and otherwise to repeat it under ptrace.

**Prototype.** Taken literally, that spares only a job whose threads all sleep, so the prototype went further. It stopped the threads that ran within 5 ms, and all threads of a process whose main thread did, since the
others would get its signals. The rest stayed asleep under the least quota. A pause counted as valid if none of their counters in `schedstat` had changed by its end. It ran in the supervisor, with cgroup v1, and without the agent's second capture.

Valid pauses of 20, by the length of the capture:

| Job | 20 ms | 200 ms |
| --- | --- | --- |
| Asleep | 20 | 20 |
| One busy thread, which is stopped as before | 20 | 20 |
| `head \| gzip`, with a blocked process spared each time | 20 | 20 |
| A thread with a timer of 100 ms | 14 | 2 |
| A shell that repeats `sleep 0.2` | 17 | 0 |
| A file written every 100 ms | 15 | 1 |

In the last row the file changed during 4 and 19 of the pauses: a thousandth of a core is enough to write, so only the check keeps a capture consistent.

| Issue | Its test under the prototype, 3 runs | Outcome |
| --- | --- | --- |
| `pause-misdirects-signals` | It showed each time. | Not fixed. A main thread that runs must stop, and then so must the others. |
| `pause-queues-ignored-signals` | It did not show. | Not fixed, for the reasons below. |
| `pause-shortens-message-calls` | Neither case showed. | Not fixed, for the reasons below. |
| `pause-interrupts-calls-on-arm64` | Not run, for lack of a host. | Its test holds the job as a call does, which the prototype does not change. |

**Not kept.** It would have turned three expected failures into passes, and left the bugs in most stops:

- A job with any timer, such as a heartbeat, invalidates nearly every capture of 200 ms. It then gets the old stop after all, and pays for two captures.
- A job's own call cannot use it. The state must be that of the call, and a caller that times out and goes on under the quota has destroyed that state, so there is nothing to capture again. Explicit mode saves only at calls.
- A halt, an expired lease, a second check of a limit, and all throttling without a cgroup need a job that cannot run.

What remains is the periodic capture, in automatic mode and with a cgroup, of a job without timers. That did not justify a capture whose consistency rests on a check after the fact.

**Left to try.** Read a sleeping thread's call from `/proc/PID/syscall`, and its `msg_controllen`, before the interruption. That gives arm64 the arguments and `recvmsg` the size of its control buffer,
except for a call that begins in between. It does not bring back the credentials. Process mode has none of the four issues.
