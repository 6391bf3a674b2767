# A task read an input that was damaged in transit

**Found by** an independent test of checkpoints. One holder corrupted its transfers above TLS, and a dependent task succeeded on other bytes than its producer had committed.

**Cause.** `RemoteTree.ReadFile` had no check. Only artifacts and the clients' downloads compared a digest; task inputs, logs, listings and `/v1/output` did not.

**Fix.** A reader asks for a CRC-32 before each data frame, and passes on no frame that differs. The read fails as retryable, and the retry picks a holder at random.
A digest at the end of the file was rejected: a relay has already sent the damaged bytes by then, and a resumed read would keep them.

**Cost.** Nine bytes and one write for each frame of up to 1 MiB. Reads from an agent that is not yet upgraded stay unchecked.

**Test.** `TestReaderNeverConsumesDataThatWasDamagedInTransit` in `checkpoint`.
