# A job without a cgroup succeeded although the kernel had killed its child

**Found by** CI, in which `TestKillOfAPolledJobsChildIsAHostFault` failed once. With four copies on 32 busy cores it failed in 3 of 320 runs, and in 0 of 120 on four cores.

**Cause.** Two mistakes of [the detector](bug-polled-job-misses-host-kill.md) met. A log of each check that saw a kill but no loss showed the same state in all three failures: process 1 alone, before and after, with no reaped child.

- The detector's first reading listed the job before its command existed. The sum of the CPU times of that empty list never changed, so the job looked idle, and no check ran until the first report of its usage,
  after 0.4 s, or a kill. So the detector knew neither the command nor its child. The limits on memory and state went unchecked for that time too. Earlier kills in the cgroup hid this, so only the test's first job failed.
- A check read the count of a parent's reaped children first, and searched for its children afterwards. A process that was reaped in between was in neither. The check had then used up the kill.

Wrong guesses: the kernel does count a kill before it sends the signal, but no check saw that state. Nor had it chosen another victim. Checks at intervals of 0.2 ms hid the bug (0 of 60), since they knew the child.

**Fix.** An empty list counts as activity. The detector lists the job's own `/proc`, which has every process that exists throughout the listing, and only then reads each entry: first its pending signals, then its count.
An entry that has vanished is a loss. So a victim is always seen as signalled, as vanished, or in the count of an ancestor.

**Cost.** None: a check no longer searches for children.

**Tests.** `TestKilledChildIsNoticedWhileItIsReaped` and `TestCommandIsActivityAfterAListingWithoutIt`, each of which failed in 10 of 10 runs before. The test that CI ran is unchanged, and passed 1,200 of 1,200 runs on 32 busy cores.
