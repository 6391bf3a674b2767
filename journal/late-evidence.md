# Job events that arrive late

`umbra bench` reported `stale_commit` for tasks that had only ever had one epoch. Their cells had lost the simulator near the end of the run.
An agent keeps its events and sends them after it has reconnected, but the recorder waited one second, and the checker read a missing exit as a violation.

| Option | Verdict |
| --- | --- |
| A longer fixed wait | Every run pays it, and a longer outage still gives a false violation. |
| A watermark for each cell in the sensor protocol | It is exact, but every hardware adapter would carry it for the sake of a test. |
| The recorder matches commits with the events that they require | Chosen. A healthy run waits no longer than before. |

A cell sends its events in order. If it has sent a later one, the missing event is a real gap, and the checker reports the violation. If it has sent
nothing later after 30 s, the history is incomplete. That fails the run too, but names the cause.

With the simulator stopped for 7 s across the end of a benchmark of 589 tasks, 0.1.0 reported 162 `stale_commit` findings, and this recorder none (one run each).

## Real programs

Synthetic jobs keep consistent state at every instant, so no fault run could see a job that resumed from half-written files. The programs in
`internal/harness/runner/testdata/programs` are inconsistent for nearly all of each step. The same run on the binary of 0.1.0 gave 9 wrong outputs among 36 tasks.

The first version counted a resume whenever an instance started from a checkpoint. A job that restarts from an empty directory does that too, because
its logs are checkpointed. Each program now prints its first step, and the test requires one above 0.
