# An ingest never completed if contacts did not overlap

**Found by.** An independent test of link and disk faults.

**How it showed.** Three platforms took turns at one ground station. A staged file never became an artifact, and nothing reported an error.

**Cause.** Only a job got holders on silent platforms. An artifact was refused unless connected cells sufficed.

**Fix.** The origin of an incomplete artifact is a source like a job's cell (`getSourceCell`), and the same rules choose and keep its silent holders. They learn of
the replica at their next contact, and receive at the origin's following one.

**Test.** `TestIngestGetsAndKeepsHoldersOnPlatformsThatAreOutOfContact`.
