# A refused submission chose its group's shard

**Found by.** An independent test of the ledger.

**How it showed.** A task with an unknown dependency was refused. The group's first valid task, pinned to another shard's platform, was then rejected.

**Cause.** The group's pointer was committed before the owner had checked the dependencies, and members with a missing artifact counted in the choice.

**Fix.** For a group without a pointer, the server checks the dependencies first, and only valid members choose the shard. That costs one query when a
server does not have the group in its cache and a dependency is outside the batch. A refusal in an existing group, or an interrupted submission, still
leaves the request ID's own pointer. [A later fix](bug-request-id-tied-to-shard.md) transfers it.

**Test.** `TestRefusedSubmissionChoosesNoShardForItsGroup`.
