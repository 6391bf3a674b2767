# Pages of the manual contradicted each other

**Found by.** A reviewer who listed the manual's promises, and a tester who followed it as a tenant.

**Cause.** A rule was stated on one page, and its exception added later on another.

| Statement | Correction |
| --- | --- |
| P2's 5 s for reservations | It links to the three known issues that exceed them. The bound on real draw stays as it is. |
| A stage resumes with the outputs of a dependency that a restore repeats | It resumes without them. |
| No cancelled task starts | A dispatched one out of contact may, and commits nothing. |
| A task runs only after its dependencies have succeeded | It commits only then; stages on board and `min-succeeded` are named. |
| No tenant's history affects another's | It affects no reservation, only what a new tenant lends in a gap. |
| Nothing discards a result, and an exited job is never rejected | The loss or the long silence of its cell can. |
| A job that saves on request loses nothing | It needs the time and the power. |
| A link with gaps fences no job | An unplanned gap that would cost a deadline does. |
| Clients keep working through an upgrade; "the audit of this release" | The changelog has the exceptions; the audit is that of 0.3.0. |
| "Needed by", the 1,800 W of the quick start, `umbra run --deadline` | They name the margin, the heat and the default duration. |

Where the product's conditions are narrower than its first requirements (undeclared programs, handoffs without the ledger, lost quorums), the guarantees already state them, and were not changed.

**Test.** None can compare the meaning of two pages. The manual's tests check its commands and links.
