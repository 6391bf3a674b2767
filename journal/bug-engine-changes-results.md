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

A right result comes before unsaved work, so a task gets process mode only if it declares it. A task that got the mode earlier keeps it.

That only contained the bugs. The fix is to change gVisor: `deploy/install-runsc` builds Debian's source of the same release with `deploy/runsc-patches/`.
A newer release was not tried, since gVisor restores only its own release's images. Nor was a freezer inside the engine, which could have helped only with blocked calls.

- A call that a pause interrupts becomes a saved state of its thread, with its byte count, deadline and half-open FIFO. It continues without returning to the program.
- The links of a file share its locks. A file that was open in an image of the unpatched engine keeps locks by name while the engine has it cached.
- Holes are reported and punched in the state directory, which also has `RENAME_EXCHANGE`. `/tmp` has `O_TMPFILE`, and a `connect` to a Unix socket waits for the backlog.

The costs are patches to maintain, a build in place of a download, and an upgrade step. The patches only append saved fields, so earlier images restore, and the reverse fails.
Cells list the patch level among their CPU features, which keeps a planner of either release from moving a job to an unpatched engine.

**Still open.** The engine lacks other calls. `O_TMPFILE` in the state directory was left out on purpose: the engine cannot save an unlinked file there, whereas a refusal lets the program choose another way.

Process mode did not become a default again. Another [silent wrong result](bug-engine-loses-floating-point-state.md) was found while patching, a program that needs a missing call would fail, and one with an unlinked state file would block a drain.
An undeclared program that never calls therefore repeats its work after a move.

**Test.** `TestUndeclaredModeStaysExplicitOnAFleetWithEngines`, and `engine_differences_test.go` and `engine_patches_test.go` of `internal/driver/exec`.
`TestEngineCreatesAnUnnamedFileInTheStateDirectory` and `TestMoveKeepsTheWorkOfAJobThatNeverCalls` are expected failures.
