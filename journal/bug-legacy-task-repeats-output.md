# A task of 0.1.0 repeated its output after a move

**Found** by a review of the known issues. A task without a mode, accepted before the upgrade and started after it, succeeded with the lines 1 to 6 and then 1 to 20.

**Cause.** The driver repeated the text search of 0.1.0, which made a program automatic unless it mentioned the job socket.

**Fix.** Such a job is explicit if it starts without a state. A crash-safe one that never calls therefore repeats its work after a move.

A job that 0.1.0 has already saved still resumes from that state, and may repeat what it appends. Nothing tells whether its program is crash-safe, and starting again would discard an acknowledged checkpoint on a guess.

**Test.** `TestLegacyJobWithoutAStateIsSavedOnlyAtItsCalls`. `TestLegacyJobThatAnEarlierReleaseSavedGivesTheResultOfOneRun` is an expected failure.
