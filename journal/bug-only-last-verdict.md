# A requeue hid the earlier verdicts

**Found by** an independent test of the dashboard.

**Symptom.** After a denial, a requeue and an approval, only the audit log named the approver who had denied the task.

**Cause.** A task has one verdict.

**Fix.** The decision that a verdict causes carries it, so `ListDecisions` and the dashboard's history have them all. A list in the task was rejected, since every later record would repeat it.

**Cost.** One field. Of the verdicts before the upgrade, only a task's last is known.

**Tests.** `server.TestRequeuedTaskNamesEachOfItsApprovers`, `dashboard.TestPagePresentsResponsesTruly`.
