# A low reading before sunrise removed the sunlit period

**Found by:** An independent test of the fix for observed cuts.

**Symptom:** A reading 1 W below the forecast, in the last 5 s before a rise, restarted a job with `forbid_suspension` and revoked windows.

**Cause:** `capContradictedSteps` capped an imminent rise, and kept the cap until the next one, an orbit later.

**Fix:** The rise takes effect 5 s after the publication. Cost: profiles that count on those seconds are still planned again.

**Test:** `TestLowObservationOnlyPostponesAnImminentRise`.
