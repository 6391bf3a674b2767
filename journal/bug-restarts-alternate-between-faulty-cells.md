# Restarts alternated between two faulty cells

**Found by** a test of drains on real processes. Two cells could not stage a job's inputs. The job reached epoch 17 without starting, although a third cell was idle.

**Cause.** After an interruption a task avoided only its last cell, and it prefers the holders of its checkpoint.

**Fix.** From the second restart in a row, the cells join `Restart.failed_cells`, as those of failed attempts do. That needs version 3 of the directory. The cost is that the task
may wait for a busy cell during its avoidance.

**Test.** `TestRestartsDoNotAlternateBetweenTwoFaultyCells`.
