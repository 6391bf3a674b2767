# The tuned planner against the baseline, on a contended host

**Question.** The planner was tuned in virtual time, and one run on an idle host agreed with it (0.955 against
0.956). Does the gain hold in alternating runs on fresh seeds?

**Result.** Only in part. Goodput was 0.849, 0.936 and 0.938
against the baseline's 0.910, 0.902 and 0.903, while virtual time gives 0.947 to 0.950 for the same files. The
host was contended in all six runs, which was not intended.

**What is known.** The loss is in accepted jobs that did not finish: 1.4% to 5.8%, against 0.5% for the baseline,
which kept its goodput even in the most contended run. The tuned planner books late, postpones jobs up to their
deadline and moves ten times as many, so any delay that its 200 ms of padding does not cover costs a whole job.

Seed 31 then reached 0.951 on an idle host, with its leader killed as well, so the workload is not the cause.

**What was not known.** Which delay it was. The histories were not kept, and the evaluator models neither periodic
checkpoints nor a slow disk, which the results of jobs with state must pass. Seed 31 lost far more than the others
with no more waiting for CPUs, so CPU time alone does not explain it.

**The cause** was a burst of exits just before a shared deadline; see [margins.md](margins.md). The wrong
assumption was that agreement in one undisturbed run validated a policy that spends all its slack.

## A test that was weakened, and restored

Under a load average of 400, two evacuation cases failed: jobs finished before their move, and jobs that rewrite all
their state sent 1.6 times its size against a limit of 1.5. The default cases now use jobs that outlast the run and
the structural bound of 4.2, which is looser, as the audit noted. `TestLongEvacuatedJobsFinish` keeps the three cases with their
original durations and limits. [The default cases are strict again since](fault-runs.md#the-evacuation-tests-strict-again), and that test is gone.

## The second series

After [the margins](margins.md) followed observed delays, three fresh seeds gave 0.951, 0.951 and 0.952 against the baseline's
0.911, 0.907 and 0.913, within 0.002 of virtual time. This host was nearly idle (9 to 20 s of waiting for CPUs a run), so the series
does not repeat the first one's conditions; the runs on 8 and 16 cores in margins.md come closer.

Two short measurements did not carry over to full runs on a busier machine. The cut took 237 to 283 ms, where a shortened scenario
had taken 179 to 194. And 45,000 streamed requests a second had a p99 of 23 to 102 ms over 60 s, where runs of 6 s had 12. In those runs
overloaded platforms collect waiters; a profile of another long run put visits to their cells at 27% of the loop, and that is not fixed.
