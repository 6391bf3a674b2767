# Importing the next contacts prevented the dispatch for the next gap

**Found by** an independent tester, who followed the manual. Release 0.4.0 has it too.

**How it showed.** The manual asks for the next file before the last contact ends. With a file that had only later contacts, a task with a reserved window in the gap was rejected on an idle platform.

**Cause.** The import planned a gap from now until the file's first contact. The planner therefore took the dispatch for closed, although the cells were still connected.

**Fix.** The import keeps the previous plan's contact in progress, if that has a planned end and the file has no contact for the present.
A link without such a plan is unchanged, since nothing says when its contact ends.
The first version panicked if every row of a platform had the rate 0, and missed a contact before a plan's first step. The tester of the fixes found both.

**Test.** `TestImportKeepsTheContactInProgress`. The tester's script fails without the fix, and passes with it.
