# Waiting results filled the leader's queue of reports

**Found by.** An independent test of the limits.

**How it showed.** While 7,680 results waited for a crosslink, a leader with a fifteenth of a core had 92,000 queued reports, and rejected half of another tenant's jobs after their start.

**Cause.** Each result reported its slow copy twice a second, and ends, exits and progress were repeated on timers, also while the earlier report was unanswered. A longer queue therefore caused more reports.

**Fix.** A stream loses nothing, so the session sends no repetition of an unanswered report, and passes the first one's result to it. Of progress it keeps the newest until that result. A cell therefore has at most
one report of each kind and content for a task in the queue. The report of a slow copy also backs off to 5 s. The queue then reached 8,200, and the other tenant's jobs ended in 3 s.

That still grew with the waiting results: the mission on 640 congested cells had up to 98,000 queued reports. So a cell now also has at most 16 unanswered reports of slow copies, and the others wait in its agent.

Merging in the leader would still cost it the decoding. Merging in the agent's core would let the simulation cover it, but the core does not see which reports a stream has sent.
The leader does not bound an agent that ignores these rules.

**Cost.** A holder that falls silent under a result that has already waited for 40 s is replaced up to 5 s later, instead of 0.5 s.

**Tests.** `TestRepetitionOfAnUnansweredReportGetsItsResult`, `TestNewestProgressFollowsTheResultOfTheLast`, `TestReportsOfSlowCopiesWaitBeyondTheLimitOfTheirCell` and `TestSlowCopyIsReportedLessOftenAsItWaits`.
