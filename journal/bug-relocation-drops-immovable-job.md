# A job that no other cell could run was relocated

**Found by** an independent test of plans, as `relocation-drops-immovable-job`.

**Symptom.** An urgent standard task took the profile of a job that required the only cell with a label, or with a GPU. The job was rejected.

**Cause.** A [relocation](relocation.md) counts on the free power of all cells, but excluded only jobs with `platforms`.

**Fix.** A job is relocatable only if its requirements exclude no cell, its tenant's quota would admit it again, and each of the four emptiest other cells can host it and has its footprint vacant.

**Cost.** A job with a requirement is not relocated even if many cells meet it. A relocation still reserves no target, which [lost goodput](relocation.md#failures) when it was tried.

**Tests.** `TestJobThatNoOtherCellCanRunIsNotRelocated` and `TestJobIsRelocatedOnlyIfOtherCellsHaveItsMemory`.
