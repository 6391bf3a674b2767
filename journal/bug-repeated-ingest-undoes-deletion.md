# A repeated ingest recreated a deleted artifact

**Found by** an independent test of the clients, from reading. It was then shown on real processes, by returning a finished entry to the spool.

**How it showed.** An agent missed the last response of an ingest, as at the start of a gap. The artifact triggered its run and was deleted. At the next contact the agent created it again, which triggers a second run.

**Cause.** Each attempt begins with `CreateArtifact`, and nothing connected it with the commit of an earlier attempt.

| Option | Result |
| --- | --- |
| An idempotency key for the creation | Rejected. Its record cannot tell a deleted artifact from an upload that expired unfinished, whose only copy is in the spool. A repeated creation also renews and relocates the upload, and a refusal would be final. |
| The agent stores the generation, and stops if that is gone | Rejected for the same ambiguity. The entry would stay refused, and block a drain. |
| The commit is recorded as a call (chosen) | The ledger knows exactly whether this ingest has completed an artifact. |

**Fix.** `artifact ingest` gives an entry a random ID, which the agent sends with each call. The commit records it in the log of calls, only if it succeeds. A creation with that ID is answered as complete if the record exists and the artifact does not.
Repeating the command makes a new ID. The record lasts a day, like that of any call.

**Cost.** One more command, which commits nothing, for each attempt of an ingest.

**Tests.** `TestIngestSurvivesAbsentServersAndAnAgentsCrash` and `TestRefusedCommitOfAnIngestIsNotRecordedAsItsOutcome`.
