# A drain dropped the only partner point of a job that overran

**Found by** reading, in an independent test of checkpoints. It was not reproduced on a cluster.

**Symptom and cause.** Repair took a job whose partner interval is at least its duration for one that never copies a point. A job that overruns does, and a drained partner released that copy without a successor.

**Fix.** Any job with a partner interval counts as replicated. It costs that one fetch.

**Test.** `replication.TestPartnerPointOfOverrunningJobNeedsSuccessor`.
