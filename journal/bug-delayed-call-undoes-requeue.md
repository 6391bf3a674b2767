# A delayed cancellation or denial undid a requeue

**Found by** independent tests of the core and of client histories.

**Symptom.** A second attempt with the same idempotency key cancelled or rejected the requeued task.

**Cause.** Only refusals were recorded, since a finished task once stayed so. An answer from a finished task bypassed the records.

**Fix.** Every outcome is recorded, once the directory has version 3. A repeated call returns the present task.

**Cost.** Such a call with a key now writes a setting of up to 576 bytes, also if the task has finished.

**Tests.** `server.TestDelayedCancelOrDenialSparesARequeuedTask`.
