# One bad chunk on each holder destroyed an output

**Found by** an independent test of checkpoints.

**Symptom.** Each of three holders had one corrupt chunk, a different one. After a drain, 4 to 8 of 12 such results gave `data_loss`, although every chunk had two intact copies.

**Cause.** A fetch made each holder report its whole copy as lost. Fetches use only verified copies, and a damaged replica on the drained cell was released at once.

**Fix.** A damaged replica stays until the others have the required copies (`had_copy`). While the planner admits no fetch for it, its cell takes the chunks that it lacks from the other damaged holders, one
at a time, and keeps what it got. An ordinary fetch from them would fail whenever two holders share one bad chunk, since a holder ends the transfer there.

**Cost.** These transfers are outside the planner's limit of four fetches a platform, but within the cell's rate limits. A copy that cannot be completed is read again at least every 10 minutes until it expires.
Downloads give `data_loss` in the moment before the first repair.

**Tests.** `checkpoint.TestSalvageCombinesCopiesThatEachLackSeveralChunks`, `core.TestDamagedHoldersRepairEachOther` and `planner.TestDamagedCopyOnDrainedCellStaysUntilOthersAreVerified`.
