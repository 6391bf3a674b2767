# A drain of a partner discarded the job that it had taken over

**Found by.** Independent tests of gaps, of the core and of the operator's tools, in four variants.

**How it showed.** A job was handed off in a gap and succeeded on its partner. That cell was drained for a second, had a maintenance window, or degraded afterwards. The
task was rejected, and `drain --wait` had called the cell safe to switch off.

**Cause.** Repair deleted a retiring replica without a known copy, which voided the receipt in the claim. Three places tested for a partner, each differently.

**Fix.** `mayHaveUnreportedWork` is the one test. A named partner keeps its replica until the cell of the job has acknowledged its revocation; see
[dispatch-reports](dispatch-reports.md).

**Tests.** `TestPartnerThatIsDrainedInAGapKeepsItsReplicaAndItsClaim`, `TestDrainedPartnerIsReplacedOnceTheJobsCellHasAcknowledgedThat` and
`TestJobIsNotHandedOffToARevokedPartner`.
