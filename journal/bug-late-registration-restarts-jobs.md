# The late registration of a dead agent restarted the jobs of its successor

**Found by** the simulation.

**How it showed.** A registration that a dead process had sent arrived after its successor's. If the leader had no recent heartbeat of that successor, as after an election or an outage, it restarted every job without a dispatch.

**Cause.** An older boot ID was refused only while the newer process was responsive, because a live agent whose clock was set back has an older one too.

**Fix.** A process with an older boot ID must register again at least 400 ms later, which a dead one cannot. The refusal does not stop its jobs, and an agent repeats it after 500 ms.
Not chosen: refusing it as a duplicate, which discards the claims of a live agent; or a boot counter on the disk, which a rollback resets.
Two delayed registrations of one dead process that arrive over 400 ms apart, with no heartbeat of its successor between them, would still pass.

**Tests.** `planner.TestLateRegistrationWithANewLeaderFencesNoJob` and `TestLateRegistrationsAfterAnOutageFenceNoJob`. `TestAgentWhoseClockWasSetBackRegistersOnceItsPredecessorIsSilent` now repeats its registration.

**Cost.** An agent whose clock was set back, or that returns after another had replaced it, connects 0.5 s later.
