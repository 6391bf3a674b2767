# A stage postponed a program into its cell's maintenance

**Found by** a tester of the fix for [jobs with ample slack](bug-urgent-task-waits-behind-slack.md), on real processes. A program that cannot save would have ended 8 s before a maintenance.
A stage with minutes to spare took its power, so the drain restarted the program from nothing.

**Cause.** A job's slack counted to its deadline, and not to its cell's drain. An urgent task and one at its estimated start could always do the same. The new rule made it common.

**Fix.** In `newCandidateDemand`, for every level of postponement: a job that cannot save at any time, and now ends before the maintenance, may end no later than the start of its drain.
A critical task, a cut, and a task that could drop the job instead are exempt.

**Cost.** An urgent task can be rejected on such a cell.

**Test.** `TestNoStagePostponesAProgramThatCannotSaveIntoAMaintenance`. Its control showed that a first stage kept the late window that it had reserved before its consumer arrived. It now searches again then.
