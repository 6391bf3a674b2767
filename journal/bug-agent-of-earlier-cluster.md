# Agents of a recreated cluster looked ready and ran nothing

**Found by.** It was a known issue, which an independent test reproduced.

**How it showed.** A server was wiped and installed again with the same keys. Its cells were `READY`, and tasks were accepted and never started.

**Cause.** An agent ignores a schedule whose sequence is below the last one that it has applied, and the leader did not know that.

**Fix.** A registration carries that sequence. Outside a restore, the leader refuses one that is ahead of the ledger, and the agent logs what to do.
Accepting the schedule would have deleted the data that a restore of the first cluster needs. This is no identity of the cluster: an agent that
restarts, or whose sequence the new ledger overtakes, joins the new cluster.

**Test.** `TestAgentThatIsAheadOfTheLedgerIsRefused`.
