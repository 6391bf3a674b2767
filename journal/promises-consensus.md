# Where the guarantees have conditions on quorum, time and clocks

The requirements state these four without a condition. Each keeps one, which [guarantees.md](../docs/guarantees.md#conditions) states with its reason.

| Stronger statement | Outcome |
| --- | --- |
| Reservations always fit a new limit after 5 s | Not possible. Shrinking a reservation is a commit, and a minority that committed would issue conflicting decisions. Cells enforce the limit on real draw without any server. Forwarded calls are now paced, so they no longer crowd out a starved leader's loop. |
| Every deferred task is always decided before its deadline | Not possible, for the same reason: an outage can begin after a deferral and outlast any deadline. Elections on slow disks are [shorter](bug-slow-disks-delay-election.md), and a [leader that cells cannot reach](bug-leader-cut-off-from-cells.md) no longer makes tasks wait. The time to catch up still grows with the number of overdue tasks. |
| Deadlines do not depend on clocks | [Stronger than before](bug-majority-clock-error.md): one right clock holds a step forward back. With none, the servers have no evidence. |
| A running, connected majority never stalls | [Contradicts](bug-restart-stalls-majority.md) the survival of rolled-back disks. |
