# A deletion returned before the archive had it

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** An artifact was deleted just before the servers were lost, and the restore of a current archive listed it again. An operator's cancellations and updates did not wait for the archive either, against the manual.

**Cause.** `awaitsArchive` chose calls by their service alone.

**Fix.** Every deletion of an artifact waits, and so does an operator's cancellation or update. Cells return those of tenants.

**Cost.** Up to 0.2 s for each such call while a continuous backup runs.

**Test.** `TestCallsThatAwaitTheArchive`.
