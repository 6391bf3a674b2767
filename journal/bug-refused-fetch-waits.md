# A refused fetch took 13 s

**Found by** a developer, in the traces of the last jobs of an evacuation under the mission's load.

**How it showed.** A move waited for its target to fetch the checkpoint, until the planner aborted it after 6 to 9 s. A repair took 21 s for 130 kB.

**Cause.** The first holders were on a platform out of contact, whose schedule did not name the new replica. Each waited 3 s for a schedule that could not come, and then refused. Both ends then
sent an outcome and waited for the other to close, until the stall timeout of 10 s. Any refusal or failure of a holder cost that time.

**Fix.** The side that has read a failure closes first. A cell that has had no session for 3 s refuses such a read at once. A push still waits, since its sender has no other receiver to try.

**Tests.** `TestRefusedFetchDoesNotWaitForTheStallTimeout` and `TestCellOutOfContactRefusesUnknownReaderWithoutWaiting`.
