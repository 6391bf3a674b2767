# A result was acknowledged an orbit late

**Found by.** The [measurements of short contacts](link-measurements.md#results-that-are-acknowledged-an-orbit-late), for 85 of about 5,400 results.

**How it showed.** A job started and exited within one contact, and its task succeeded only in the next.

**Cause.** No other platform had been in contact since the job's start. The remote holder therefore had no record of the object, and refused the copy, although the crosslink worked.

| Option | Verdict |
| --- | --- |
| The ledger keeps the refused exit, and the holder reports its copy later | It would count receipts that are an orbit old, which P3 forbids. The result still waits for another contact |
| A holder accepts data without a record | It deletes what its schedule omits, and has no grant for its receipt |
| **The push carries the record** | It is a committed record, so the holder treats it like an update of its schedule |

**Fix.** Every hop of a result's push gets the object's record. A holder that has been out of contact for 3 s takes it if it names that cell, and has a grant above every sequence
and grant that the cell knows. Grants are sequences of the ledger, so that record is newer. A cell that has the task's job takes none.

The fear was a full schedule from before the record, which would delete a copy that the ledger counts. But a cell deletes nothing until its `ContactReport` has an answer, and that follows every later update.
A stored schedule deletes nothing either.

**Cost.** The push of a result is a few hundred bytes longer. A cell trusts the record of an authenticated peer, as it does the task in a handoff.
A holder that was reset in its gap without a stored schedule still refuses the copy, and checkpoints still wait for the holder's contact.

**Tests.** `TestHolderOutOfContactTakesTheNewerRecordOfAPush`, `TestCopyWithThePeersRecordOutlastsAnEarlierFullSchedule` and `TestEveryHopAuthorizesAPushWithItsCapability`.
They replace the expected failure, which described the first option. The simulation passes the record too: a prototype took 937 in 300 fleet seeds.

**On real processes,** four jobs ran on one platform while both others were in a gap. Their results used to wait for the end of that gap, and are now acknowledged 1.4 s after the submission.
Every output could be read after the loss of the jobs' platform, also if the holders had been reset in their gap after the copy (one run each).
