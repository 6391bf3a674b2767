# The simulator metered jobs that were suspended

**Found by** [the run of 64,000 cells](scale-100x.md): 9,802 samples exceeded a limit, and the 20 that were listed did so by 0.2%, in a ramp. A starved host with 640 cells showed it too. Cells need no server to keep a limit, so the slow cuts could not explain it.

**Reproduction.** 0.2% is one step of that ramp, and the checker lists only a cell's first excess, so some draw was just over 5 s old. We ran `umbra bench --long-jobs --platforms 2 --checked-rate 5000` with a ramp, and stopped processes with `SIGSTOP`.

| Stopped | `metered_over_limit` before | After |
| --- | --- | --- |
| Nothing | No | Not run |
| The agent, for 7 s | No | No |
| The simulator, for 7 s | Yes, by up to 1.2% in those listed | No. Publications are late, as they must be |
| The simulator for 2.5 s and then the agent for 3.5 s, three times | Yes | No |

In the third row, the cell's job events show all 46 running jobs paused at 8.7 s, when [its readings expired](sensor-lease.md). The meter showed their 1,652 W until 11.7 s.
So the cells kept their limits, and the meter was wrong. The large run's history is gone, so for that run this is an inference from the same signature.

**Causes.** The meter holds what an agent has last reported.

1. After a stall, the simulator dated each missed change of a limit by its own time, but the end of a silent agent's draw by the time at which it noticed.
2. It counted those 4 s from the arrival of a request. A request that was sent before a cut and arrived 2.5 s after it kept the old draw for 6.5 s.
3. It could confirm a request while its limit model lagged, which declared old readings current. Only this one could raise a real draw, until the model's next turn.
4. One mutex serves the model, 64 publishers and every sensor stream. In a ramp of 64,000 cells, the forecasts held it for about 60% of the time on an idle core: each step computed one for every cell, and built the publications under it.
   With 40% of the CPU time withheld, confirmations take seconds. Every job is then suspended, and reports its lag to the servers.

**Fix.** A draw expires 4 s after the last request, or after the first change of a reading that no request has answered, and the sample has that time. The next answer puts it back. A confirmation first advances the model.
Cells with equal limits share one forecast, and publications are built outside the mutex.

| `BenchmarkConfirmationsInARamp`, alternately on 4 cores | Before | After |
| --- | --- | --- |
| Median confirmation, ms | 66, 42, 236 | 0.9, 2.1, 4.9 |
| Slowest, ms | 753, 636, 678 | 159, 316, 266 |

**What the meter can still show.** An agent that answers a reading and keeps its draw stays on the meter. One that does not answer is taken to have suspended its jobs, as before. The tests of `agent` and of the sandbox's lease check that it has.
Dating each draw by the agent's clock would need no such assumption, but it needs a new field, equal clocks, and corrections of samples that observers already have.

**Tests.** `TestDrawExpiresWithTheReadingsDuringAStallOfTheSimulator`, `TestRequestThatPrecedesACutDoesNotProlongItsDraw` and `TestConfirmationHasTheCutThatTheLimitModelHasMissed` in `simulator` fail without the fix. `TestAgentThatIgnoresACutStaysOnTheMeter` shows that the meter can still fail.
