# A suggested power did not fit, and a suggested deadline flipped

**Found by.** A tester of plans, and one who used the page.

**How it showed.** "It would fit at 200 W" was followed by a rejection for the 700 W of the task's GPU, or by a deferral for the same quota. A task of exactly 700 W was rejected with "700 W requested, 700 W available".
The deadline that `task explain` suggested changed by 20 minutes every few seconds.

**Cause.** Four places suggested a power from one bound each. The deadline came from two cells that were sampled by the time.

**Fix.** All go through `suggestPower`, which checks the resized task against its devices and its quota. A power must exceed that of the devices, so the reason asks for 1 mW more.
An explanation or a plan tries 32 cells for the deadline. A rejection still tries two, since a whole backlog can expire at once; its suggestion is sufficient, and is made once.

**Cost.** Up to 30 more fits for each explanation of a task without a reservation.

**Tests.** `TestSuggestedPowerCoversTheDevices`, `TestSuggestedPowerFitsTheQuota`, `TestExplanationSuggestsTheDeadlineOfTheBestCell`.
