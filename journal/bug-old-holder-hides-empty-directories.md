# A holder of an earlier release hid empty directories

**Found by** an independent test of the clients.

**Symptom.** While only some agents were upgraded, 12 of 30 downloads of one task lacked an empty output directory, and consumer tasks did not see it.

**Cause.** A reader chose any holder, and an earlier agent lists no directory.

**Fix.** A listing with directories, and the fetch of a task input, ask the upgraded holders first. The cache of an earlier agent is not offered for a task input.

That left a result which only earlier agents serve. They store its manifest whole, so a server now reads that from the start of a fetch if the reply lacks `lists_empty_directories`.
Such an agent refuses a consumer's fetch, so the consumer asks its other sources, and last the server's relay, for the directories.

**Cost.** During an upgrade, a task input may come from another platform. The lookup of a remote task input of 1 MiB or more reads one more record. While only earlier agents serve a result, each listing transfers its manifests, and a consumer makes [one more request to each holder and the relay](bug-old-holder-stalls-consumer.md). Two protocol fields.

**Tests.** `internal/server/holder_order_test.go`, `TestEmptyDirectoriesOfAnEarlierHolderComeFromItsManifest` and `TestCopyFromAnEarlierHolderIsIncompleteIfARelayCanCompleteIt`.
