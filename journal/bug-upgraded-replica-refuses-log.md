# An upgraded replica refused the log of an earlier leader

**Found by** a comparison of the ledger's invariants with those of c299a07, and reproduced on real processes.

**Symptom.** Three of four cells entered maintenance during a rolling upgrade. The leader, of c299a07, released their copies. An upgraded follower logged "version has too few verified copies", and restarted on that entry for ever.

**Cause.** An [earlier fix](bug-maintenance-leaves-one-copy.md) raised the copies that `Apply` requires during such a maintenance. Followers run the same check, on entries that have already committed.

**Fix.** A replica applies its log with `ApplyCommitted`, which requires as many copies as the releases did. A leader's `Apply` keeps the stricter rule. No other invariant has become stricter for the fields that a release writes.

**Cost.** A follower does not repeat the leader's check of that one rule.

**Test.** `TestFollowerAppliesTheSingleCopyThatAnEarlierLeaderCommittedDuringMaintenance`.
