# A drain stopped jobs of other platforms in their checkpoint calls

**Found by** an independent test of checkpoints.

**Symptom.** While a job on a drained cell used its grace period, a job on another platform waited in `umbra job checkpoint` until it missed its deadline.

**Cause.** Every cell of an evacuating platform holds back the periodic transfers that it receives. A call waited behind its job's periodic transfer, unless the job's own platform was evacuating.

**Fix.** A call always replaces a periodic transfer. The receivers keep the packs that they have verified, so at most their open packs are sent again.

**Tests.** `core.TestRequestReplacesPeriodicTransferThatReceiverHoldsBack`.
