# A move to a wiped disk kept a task from finishing

Found by the simulation, in 3 of 20,000 seeds: a started task was unfinished 90 s after the last fault.

Each had a move that lasted until its timeout, and a cell wipe near its start. In the trace that was read through, a member of the move's chain returned with a new
disk. Its replica no longer counted, and could not be replaced while the chain named it, so the job's result never had enough copies.
`hasLostParticipant` aborts such a move. `TestMoveIsReplannedWhenItsReceiverGetsAnotherDisk` covers it.
