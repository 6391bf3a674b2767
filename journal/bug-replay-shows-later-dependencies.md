# A resumed watch showed old revisions with later dependencies

**Found by** an independent test of the core.

**How it showed.** A watch that read from the store showed early revisions of a stage with a spec of over 1 KiB with its final `failedDependencies` and `awaitsDependencies`.

**Cause.** Such records omit their spec, and get the stored one. That had rows to undo a tenant's amendments, but none for the planner's changes of the blockers and failed dependencies.

**Fix.** Each such change stores the replaced values in a row of its own. Adding them to the amendments' rows would have repeated up to 10,000 blockers for each update of a deadline.
The other fields that the planner revises, the sizes and IDs of inputs and the unpacked size, are not in the API. Changes that an earlier release has stored have no row.

**Cost.** One small row for each stage with a large spec that is unblocked, and one seek for each read of such a spec.

**Test.** `TestFeedHasTheFailedDependenciesOfEachRevision`.
