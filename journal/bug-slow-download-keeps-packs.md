# A slow download filled a holder's disk

**Found by** an independent test of checkpoints.

**Symptom.** During a download at 100 kB/s, a job with a reservation of 80 MB took 722 MB on one holder.

**Cause.** An open tree was a user of its object, and only the last user swept.

**Fix.** An open tree has a private index of its own chunks, and pins only their packs. Its end runs the sweep that it postponed. Damage that it finds is also removed from the shared index.

**Cost.** A released version stays while it is read, outside the reservation. Readers no longer share file descriptors, so each keeps at most 32.

**Test.** `checkpoint.TestOpenReaderKeepsOnlyThePacksOfItsTree`.
