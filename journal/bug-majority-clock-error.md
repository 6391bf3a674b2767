# A clock error of most servers rejected tasks for good

**Found by** a review of the documented limits, and reproduced by an independent test.

**How it showed.** Two of three clocks were an hour ahead for 20 s. Tasks with 50 minutes left ended for their deadline, and stayed so after the correction.

**Cause.** Trusted time followed any step of a majority after 15 s, even while a server's wall clock and every monotonic clock contradicted it.

**Fix.** For a step forward, those 15 s begin only when no voter's wall clock shows the old time. The step is still followed once it has lasted for as long as it is large. A late decision can be made up for, and a rejection cannot.

**Cost.** If all clocks were behind and one is not corrected, the shard stays behind for up to the size of the step. `umbra cluster status` shows the step, and correcting or stopping that server ends it.

**Second fix.** The first entry called the rest impossible, because the servers cannot tell an error of all their clocks from a correction. But the cells are further clocks, usually with another source.
Every 3 s, a request of an agent now has its wall clock. The leader holds a step forward while more agents show the old time than the new one, and the pongs spread that hold. An agent that shows neither,
such as one without a set clock, does not count. An agent can only delay a step, so no fence or deadline depends on its clock. It costs 7 bytes a reading, and no lock without a step.

**Third fix.** If the cells' clocks step too, or no cell is connected, the shard must follow, but it need not do at once what a rewind cannot undo. Consensus reports the step that it has followed, and ledger time stands still until the leader has recorded it:

- Expiry subtracts the step until every earlier record has had its whole retention. The pause of a day had let a longer error, or a second step, delete data.
- Each cell keeps a copy of its maintenance windows, which a rewind restores.
- Each pending task gets `rejection_held_until`: its expiry plus the step, and at most a day after the step.

On real processes, with all servers and agents an hour ahead for 25 s, a task with 50 minutes left was rejected before, and now succeeds.

The first version held rejections after every step, and broke P4 in Fleet seed 178: the servers had started an hour behind, and their correction left a task waiting past its true deadline. So a hold now needs evidence for the old time,
which is that most of the last 60 readings of cells' clocks showed it. Pongs pass that count to the followers, since a step often changes the leader. The second version counted heartbeats without a reading against it, and held nothing.
The simulated agents send no readings. With the evidence forced and the steps lengthened, 600 Fleet seeds passed.

**Its cost.** After a true correction of servers and cells together, an overdue task is rejected late, by the time that it had left or a day. After any true correction, records stay longer by up to the step or one retention.
Recording a step with a hold takes one transaction for each pending task, in one turn of the leader; that was not measured with a large backlog.

**What stays open.** A started job ends at its deadline in the wrong time, since holding it would let jobs run past true deadlines. If most servers restart during the error, they see what they would see after an outage, and must reject the overdue tasks.
A step that has lasted for as long as it is large is followed against the cells, so that cells that are never corrected cannot keep a shard behind for good. Reviving such tasks at a rewind was rejected: clients have seen the rejection, and may have submitted the work again.

**Tests.** Those in `internal/shard/clock_step_test.go`, `consensus.TestFollowedStepIsReportedUnlessItUndoesTheLastOne`, `consensus.TestStepOfAllVotersWaitsWhileMostWitnessesShowTheOldTime`, `agent.TestClusterRecoversFromStepOfAllClocks`, `consensus.TestStepForwardThatOneVoterContradictsWaitsForItsWholeSize` and `consensus.TestStepForwardIsFollowedOnceTheLastVoterHasIt`. `shard.TestClockErrorRejectsNoWaitingTask` is the expected failure for the rest.
