# The oscillation rule rejected tasks on an idle fleet

**Found by:** An audit, and an independent check of recorded histories.

**Symptom:** After repeated cuts a critical task waited 60 s beside idle cells. One deep cut stayed in the ledger as the low level of a shallow oscillation, and raised the safety alarm.

**Cause:** The planner wrote its prediction into the ledger's limits, and capped each publication by the previous prediction.

**Fix:** The ledger has the limits as published. The prediction only shapes new profiles, and holds back no critical task and no task for a cell that is half free.

**Test:** `TestLedgerHasPublishedLimitsDuringOscillation`, `TestOscillationKeepsNoTaskWaitingForFreeCell`.
