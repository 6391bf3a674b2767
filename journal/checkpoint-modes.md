# What a job resumes from, and what it leaves

**Problem.** By default 0.1.0 restarted any program on its files as of an arbitrary instant. A loop that appends 100 lines
succeeded with 153 after a drain. To spare cooperating programs, the driver searched the command and the inputs for
`umbra job`, so a comment changed the mode, and a call that the search had missed erased the state.

## The default mode

| Option | Result |
| --- | --- |
| Automatic by default (0.1.0) | A wrong result with exit status 0, which nobody can notice |
| A better search | Crash safety is not a property of the text |
| Explicit by default (chosen) | A program that declares nothing repeats its work after a move. That costs time, and the task shows the mode. |

The mode is resolved at submission into its own field, because the planner needs it and the values of `env` are encrypted. An agent of 0.1.0
reads only `env`, so the server adds the variable to its schedule.

0.1.0 stored no mode, and wrote its marker file only for a job that the search had missed. Nothing in an old task or its
checkpoint therefore tells a cooperating program from a crash-safe one. Calling them all explicit would stop the crash-safe ones
from saving, and calling them all automatic would give the others wrong results. So the search remains, in `legacy_mode.go`,
for those tasks only. It can go once no supported upgrade starts from 0.1.0.

## The stop signal

- It is sent when the move appears, before any pre-copy. A job that saves on the signal rewrites its state anyway, and all jobs
  of a drained cell then use their grace periods at once, without occupying the link.
- It goes to the command's process only. The first version sent it to every process, but a shell whose child dies of the signal runs its
  trap in the middle of a step, and would checkpoint that.
- Many programs exit with status 0 after a clean shutdown, and that cannot be told from completion. So any exit after the signal is an
  interruption. The cost is that a job which really ends within its grace period runs again from its last checkpoint.
- For the same reason the call after the signal never returns. If the move is aborted, the job restarts from that call.

## Falling back

Holders keep one version, so the only earlier state is the start. Keeping the previous version too would add a third to the storage of every
job for a rare case. The planner counts failures against the digest of the state tree, so a job that advances between
failures never falls back, and a checkpoint that only adds logs does not reset the count. One failure is not enough while attempts remain,
since it may be transient and the fallback costs all the work. A job with a committed output never falls back: a second
run may produce other bytes under the same name.

## Staged outputs

In automatic mode the state could record a `PUT` as done while the output was only in the scratch directory, which no checkpoint
holds. Now each pause that yields a state to resume from also stages the finished uploads. Carrying them along uncommitted would have needed a
third kind of file in the result tree, and a crash-safe program must already cope with an output that commits before it records that.

## Logs after the last checkpoint

| Option | Result |
| --- | --- |
| Keep the cell as a replica | A drain would not end, and the cell could not be retired, for the 7 days of retention |
| Let the stopped instance commit one more version | It breaks the fence, and races with the next instance of a preempted task |
| The object names the cell and the epoch, apart from its replicas (chosen) | A drain ends as before. The lines have one copy, as they had while the job ran, and the ledger knows enough to name their loss. |

The options were compared by reasoning; none was measured.
