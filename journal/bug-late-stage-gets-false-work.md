# A stage behind a late producer was credited with work

**Found by.** The simulation's `checkContinuity`, in pipeline seed 9300260 at 8ba8d27b.

**How it showed.** At contact, a producer had not run, and was planned again. Its stage, which had never begun, was credited with all of its work, and got 100 ms after a pause of 6 s.

**Cause.** The product's, although no job was suspended. A stage was recalled behind a late producer only until its own planned start. After that the ledger assumed that it followed its reservation.

**Fix.** Once its cell has reported, a stage with `forbid_suspension` whose producer has not exited counts as not begun, and is recalled. The checker is unchanged.

**What remains.** Any other stage still gets the wrong estimate, but can pause and continue. Recalling those too also worked, but changed the run of pipeline seed 27,
which is the only test of one case of `late-report-loses-work`, and no other seed with that case was found in time.

**Test.** `TestStageThatForbidsSuspensionIsRecalledBehindALateProducer`.
