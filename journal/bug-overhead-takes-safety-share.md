# The agent's overhead took power from the safety share

**Found by** a comparison of the manual with the promises, as part of `agent-work-exceeds-overhead`.

**Cause.** The allowance always had 2 W. If the hardware's safety share excludes them and a cut left less, saves took them from the safety loads, and the agent reported no load.

**Fix.** The overhead shrinks to what the sensed power and heat leave. Saves are paced to that, programs that are suspended from then on are halted, and any draw beyond it is reported.

**Test.** `TestOverheadTakesNothingFromTheSafetyShare`.

**Cost.** Under such a cut, a move saves 2 MiB/s instead of what a fifth of a core can.

**Still open.** An agent that runs draws something, and a save that stopped altogether [never ended](bug-saves-exceed-power.md) and left the work without a copy. Sessions, starts and
checks of limits cannot wait either. `TestAgentDoesNoBulkWorkWithoutPower` is the expected failure.
It allows a thousandth of a core. An idle agent without any job, connected to three servers, was measured at 0.0027 cores over 20 s. So even stopping every save would not keep P2 on a cell whose limit is a safety share without the agent; only its exit would.

The simulator still declares the overhead part of its share, and meters all that the agent and the supervisor draw beyond it. With the overhead on top, a task of 1,800 W
would no longer fit its default cell, and every cut to the share would show the idle agent as an excess. So only the unit tests cover a share that excludes the agent.
