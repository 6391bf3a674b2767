# A tenant's defaults are stored by the cluster, and applied by the client

**Problem.** `umbra run` had fixed defaults of 100 W and 10 minutes, and none for memory, state or the image. A workflow engine passes no flags, so
a tenant whose jobs need more had to put `-f defaults.yaml` into every rule, on every host. None of these options was measured; they differ in behavior only.

| Option | Result |
| --- | --- |
| A section of the client's configuration file | Needs no API, but each user and host has its own copy, and `umbra dev` rewrites its file. |
| `SubmitTask` fills in omitted fields | A retry after a change of the defaults would have another spec, or the ledger would have to keep each spec twice. Every submission would also read shard 0. |
| The cluster stores them, and the client fills them in | Chosen. The stored spec is complete, and submissions are unchanged. |

The record is a setting of shard 0, like a schedule, so it is replicated and backed up without new code.
The cost is one read for each `umbra run` or executor, which therefore wait while shard 0 is down. `umbra task submit` does not.

**Tests.** `TestRunDefaultsAreMergedCheckedAndPrivate` in `server`, the case "tenant defaults" of `TestRunBehavesLikeLocalCommand`, and `test_keywords_override_tenant_defaults` in the Python client.
