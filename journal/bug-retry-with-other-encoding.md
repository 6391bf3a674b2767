# An identical retry got already_exists

**Found by.** Independent tests of the ledger, the guards and the operator's tools.

**How it showed.** A retry was refused if its task had `secrets` but no `env` and the token key had been rotated. So was one through a server of
another release while 0.1.0 led the shard.

**Cause.** The server repeated the shard's comparison, with decrypted values, only for a spec with `env`. And it sent `checkpoint_mode` and
`may_overrun` to a leader that compares them as unknown fields.

**Fix.** The server repeats the comparison after every conflict, which costs a query for each. Until the cluster is upgraded it omits both fields, so
such a task has the mode and the time limit of 0.1.0 through whichever server it arrives.

**Test.** `TestResubmissionWithOnlySecretsMatchesAfterKeyRotation` and `TestSpecHasOnlyFieldsOfTheFirstReleaseUntilTheUpgrade`.

**After an update** of `max_duration`, the retry of a program that 0.1.0 had accepted was still refused, as an independent test of the whole system found. The comparison with the original
time limit now ignores the same flag. The test is `TestRetryRepeatsASpecOfTheFirstReleaseAfterAnUpdateOfItsTimeLimit`.
