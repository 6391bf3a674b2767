# The return of a source discarded the job on its partner

**Found by.** Independent tests of gaps and of the core. Reading found the third case.

**How it showed.** A source that returned with an empty disk a second before its partner had the task rejected. After an outage of the servers, its release was taken for
a failed handoff. Its fence could overtake a partner that was slow to report.

**Cause.** A registration fenced every instance that it did not retain, with its grants. A release waited for 500 ms, and a fence not at all.

**Fix.** All three wait until the partner has reported or is lost; see [dispatch-reports](dispatch-reports.md).

**Tests.** `TestWipedCellWaitsForItsPartner`, `TestReleaseWaitsForAPartnerThatHasNotReportedToTheNewLeader`, `TestSilentCellIsNotFencedWhileItsPartnerIsReporting` and
`TestObsoleteClaimDoesNotLetALostEpochStartAgain`.
