# A task went to a shard whose cells were all too small

**Found by.** An independent test of plans.

**How it showed.** One cell of two shards had 64 GB. About half of the tasks of 16 GB were rejected with `EXCEEDS_CELL_CAPACITY`, by the hash of their request ID or group.

**Cause.** Routing knew each shard's labels and devices, and nothing of its memory, storage or heat. Power only ordered the shards for an overflow.

**Fix.** Each class of cells reports its ratings, without those that another cell of the class reaches in every resource. Tasks and new groups avoid the shards that are known to be too small, also for the power that the deadline needs. If all are, the server probes them again first, as it does for a requirement.

**What is left.** A group stays on the shard that its first submission chose, so a larger stage that is submitted later can still be rejected there.

**Test.** `TestShardWhoseCellsAreTooSmallIsNotEligible` and `TestCellClassListsTheRatingsThatNoOtherCellReaches`.

**Cost.** With several shards, a submission compares its size with about one class of each. A task that is too large for every known shard gets `unavailable` while another shard has never answered that server. `TestShardServesWhileShardZeroIsDown` used such a task to get a quick end, and now names a platform of the surviving shard. `TestPlanHasTheOutcomeOfTheShardThatDecidesTheSubmission` relied on the bug to tell the shards apart, and now compares the available power too.
