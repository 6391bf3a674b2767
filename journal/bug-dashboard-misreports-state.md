# The page misreported gaps, copies and schedules

**Found by.** A tester who used the page in Chromium as an operator and a tenant.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The charts of a cell with a copy spanned 3,145,034 days, and `umbra cell get` printed a step in the year 9999. | A copy reserves storage until `timeline.Forever`, which is a step of the timeline. | The API omits that step. |
| A dispatched job counted as slowed, and was said to lack power, before its start and after a planned run that ended in a gap. | `ledger.IsSlowed` read only the profile. | It excludes both. The API's state stays `SUSPENDED`, which programs may rely on, so a list by that state has its own condition, `ledger.IsUnpowered`. The page shows "awaiting result". |
| "Every cell is ready" with four cells in a gap; a contact in 30 hours had no date; the lack of any contact was not stated. | The page knew a gap only by its end. | The summary has the gap itself, and a time on another day has its date. |
| A schedule whose runs all failed looked healthy. | A schedule records only submissions. | The page and the command line list the failed tasks of recent runs by label. A next run in the past says what it waits for. |
| A suspended job was "executing", an unplanned task had a finish, a failed one a checkpoint, and "Exit code -1"; no group, "Needed by", requeues or cancellation; color codes in logs; focus lost after Cordon; reasons cut off. | Presentation. | Each in the page. |

**Cost.** The view of schedules makes up to two list calls for each schedule and refresh, and `umbra schedule get` up to ten.

**Tests.** `TestPageShowsACellWithACopyAndAPlatformInAGap`, on real processes with a paused agent; `TestPanelStatesOnlyWhatIsKnownOfATask`; `TestDashboardOfARunningCluster`; `TestArtifactsTriggerPipelineOnTwoShards`.
