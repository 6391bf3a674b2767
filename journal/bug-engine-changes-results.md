# The default mode changed the results of ordinary programs

**Found** by independent tests of jobs and of other systems' bug reports. With no mode declared, `python3 -u | gzip` committed 3.3 to 3.8 of 4 million lines,
`cat fifo | wc -l` counted 0 of 1,000, and a counter that was locked through two hard links ended at about 200 of 400. Every task succeeded.

**Cause.** An undeclared task got process mode. gVisor pauses a job by interrupting its system calls, as a signal would, and restarts only some of them. It also keeps locks by name.

**Fix.** Three attempts to repair the engine failed. Each figure is from one run on a loaded host.

| Attempt | With a power limit | With a checkpoint every second |
| --- | --- | --- |
| `SIGSTOP` to the engine's kernel and all its stubs, and its own pause only for a save | The FIFO was right. The writer had not finished after 40 s. | 1,930,885 of 2,000,000 lines; `EINTR` from the FIFO |
| The same, but only to the running stubs | Both were right. A loop of forks had not finished after 40 s. | 1,901,416 lines; `EINTR` |

The third, `--file-access-mounts=exclusive`, still granted both locks. A save needs every task out of its system call, because a blocked one is a goroutine whose
stack is not in the image, so only a change to gVisor could complete those calls. The stop from the host was dropped as well: it helps only until the first save, and the two unfinished
jobs were not explained.

A right result comes before unsaved work, so a task now gets process mode only if it declares it. That contains the bugs and does not close them: with `process` declared, all three still show.
The cost is that an undeclared program which never calls repeats its work after a move. A task that got the mode earlier keeps it.

With `process` declared these also remain: missing flags and holes, new inode numbers after a move, a loopback `connect` that a move strands, and a save of 120,000 temporary files that counts against `memory`.

**Test.** `TestUndeclaredModeStaysExplicitOnAFleetWithEngines`. The expected failures are in `engine_differences_test.go` and `unsaved_work_test.go` of `internal/driver/exec`.
