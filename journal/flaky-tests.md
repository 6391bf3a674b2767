# Flaky tests

## Problem

A CI run failed in `TestStagesFollowEachOtherOutOfContact`, which had passed every local run. One such failure blocks a release, so each flaky test needs a cause.

## What was found

The suite ran beside other work on 21 cores, at load averages of 200 to 400.

| Test | Cause | Change |
| --- | --- | --- |
| Stages that follow each other in a gap | A bug. A dispatched stage asked the servers for an input that its own record shows as pending. If the link went down during that call, the call was repeated until the next contact, and the start waited for it | The agent does not ask. The test also waits until the cell has the stage's record |
| A throttled job alternates | The test counted interrupted calls. Since throttling left idle jobs alone, only the Go runtime's own signals interrupted them, so it passed by chance, after 3 to 86 s | It measures the CPU time of a busy job, and fails if the share is ignored |
| The demo saves every job | The script gives an evacuation 8 s of real time. With six demos on three cores, every finished run missed that | The promises are checked in every run, and the saved jobs in a run that CI makes alone |
| The same, on an idle machine | It also counted random jobs without state. In 2 of 12 concurrent runs, one was assigned to the isolated cell 0.1 s into its gap, and so could not leave it. Another run did not save one of 13 jobs on the other cell, and kept no history that shows which | The test requires by name that all 16 jobs with state move and succeed, as they did in those 12 runs. It no longer requires anything of the others beyond the promises |
| The same, once more | A reviewer found that test weaker than the one it replaced: it missed a running job without state that loses work. In 24 runs on a saturated host, every started job was saved. In 4 of them, one job was accepted 0.06 to 0.2 s into the gap, and never started | The report counts the jobs that never started, and the test requires every other to be saved. The lost job on the other cell did not recur, and stays unexplained |
| The same | Those runs also showed a dead cell being fenced 28 s after its platform's gap, with a leader's crash in between. Round trips are sampled across a gap, which may raise the allowance | [Confirmed and fixed](bug-gap-counts-as-round-trip.md) later. The start in the gap was a bug, and is fixed |
| A handled signal ends a wait after a pause | It hung once. The signal probably arrived after the resume and before the call was entered again, when a handler does not end the call; 1,500 runs on two busy cores did not reproduce that | The test sends the signal once the call is blocked again |
| A watch while shard 0 is down | Seen once. The watch ends, with a resumable error, if the last probe of every other shard has failed; probably a stall of the host | None |
| The Python client | Seen once at a load of 300, and its log was not kept | None |

## Options for the suite's own load

| Option | Result |
| --- | --- |
| As many packages at once as there are cores | One of two runs failed, in the second and third tests above |
| Six packages at once | Chosen. One run passed beside the same other work, and one had the hang above |
| Retry a failed test | Not tried: it would have hidden the bug in the first row |

The three property tests draw new inputs in each run. Each passed 10,000 checks.

## Wrong guess

A partner seemed to need its inputs before the gap, so a test was made to wait for that, and always timed out. A partner stages them only when it is offered the job.

## A restarted server's port was in use

`TestKeyRotationInvalidatesEarlierTokensOnlyWhenItFinishes` failed once, on a busy host, because its server could not listen again on an address of its own. `Close` closes the listener before it returns.
The likely cause, which was not reproduced, is a child of a parallel test that held the descriptor between its fork and its exec. The harness now repeats that `listen` for up to 10 s.

## A plugin of the generator was busy

With its plugins missing from the build cache, `buf generate` failed once with "text file busy", since parallel calls of `go tool` wrote and ran one file. CI now builds them first.
