# Interruptions used up the restarts for a nearly full disk

**Found by** an independent test of the whole system. After two instances that their cells had ended, a job's first failure on a nearly full disk failed its task.

**Cause.** `planRestart` compared one count with both limits.

**Fix.** `Restart.suspected_count` holds the part of the count that followed a suspected fault, from version 3 of the directory on.

**Cost.** A task can restart ten times without an attempt, instead of eight.

**Test.** `planner.TestEachKindOfUnchargedRestartHasItsOwnLimit`.
