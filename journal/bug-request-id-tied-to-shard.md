# A request ID without a task stayed tied to one shard

**Found by** a review of the documented limits, and reproduced by an independent test.

**Symptom.** After an interrupted or refused submission, `GetTask` said `not_found`, but a spec for another shard got `failed_precondition`.

**Cause.** The home's pointer could never change, since a delayed submission might still create the task at its owner.

**Fix.** The owner, which alone knows that it has no task, commits a pointer to its successor. The home then gets a copy, and only after that the successor gets the request.
Records and submissions carry an `Ownership`, and an earlier one never replaces a transferred pointer. That stops delayed submissions, concurrent transfers and the imports of a slot move.
A count alone was rejected: a fence can outlive the home's pointer, and would then block the import of the ID's next use. So an ownership begins with the time of the first pointer.
A home that is being restored searches the other shards also when its pointer leads to no task, since the backup may precede a transfer.

**Cost.** Two commits for a transfer, which needs the old owner and version 3 of the directory. About 10 bytes in an imported pointer.

**Tests.** `server.TestRequestIDWithoutATaskIsUsableOnAnotherShard`, and those in `server/request_transfer_test.go`. The simulation submits one spec for each ID, and so makes no transfer.
