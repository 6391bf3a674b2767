# A change of `--catch-up` dropped the waiting occurrences

**Found by.** Independent tests of connectors and of compatibility.

**How it showed.** After `--replace` with another `--catch-up`, no waiting occurrence ran or counted as skipped, and the interval began again.

**Cause.** The policy is a field of the trigger's message, so it counted as a new trigger.

**Fix.** Only the fields that decide the occurrences are compared.

**Test.** `TestChangeOfCatchUpKeepsTheNextOccurrence`.
