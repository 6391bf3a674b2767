# Another publisher locked a cell's hardware out

**Found by.** It was a known issue, which an independent test reproduced.

**How it showed.** While a publisher was down, another one published its cell once, valid for a day. The first returned, and its cut to 500 W was
refused.

**Cause.** A takeover bound the cell to the new publisher exactly as to its first one.

**Fix.** The telemetry remembers the publisher that was first displaced, and any valid publication of that one takes the cell back. An operator's
publication ends the claim. Forbidding takeovers would have broken a documented way to replace a publisher. The cost: a replaced publisher must be
stopped or revoked.

**Test.** `TestDisplacedPublisherTakesItsCellBackUntilAnOperatorFreesIt`.
