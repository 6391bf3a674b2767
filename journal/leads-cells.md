# Leads and open issues of cells

These come from an independent test of cells.

| Lead | Outcome |
| --- | --- |
| A file named like an output's pattern replaces its matches | Repeated and fixed: outputs were silently lost. With `*` or `?` the file is one more match. `TestPatternsMatchAsInAShell` |
| `[[:digit:]]` matches no digit | Fixed for the classes of letters and digits, in the same test |
| `prlimit` on the caller's own ID fails | Fixed. The filter now protects only process 1, which `TestFilterRefusesSystemCalls` now names in place of its own. `TestJobHasWhatCommonProgramsNeed` |
| A reopened cache is never trimmed | Repeated and fixed. The first trim waits 30 s for the stored schedule to claim its inputs. `TestEntryOfAnEarlierProcessExpires` |
| An engine in debt is resumed at a thousandth of a core | Not repeated, and [prevented](bug-work-for-jobs-is-uncharged.md). A save's CPU time is still the job's debt. |
| A timeout at the deadline blames `max_duration` | The message now says that either limit may have ended the job. |
| While its agent is paused, a job can succeed beyond its `max_duration` | Repeated and [fixed](bug-stalled-agent-ignores-time-limit.md). |
| Over 1,024 pipes shrink other jobs' pipes | Repeated with 3,200 pipes, on a host that allows 3,072: the neighbor's had 8 KiB instead of 64. Open |

| Open issue | What was considered |
| --- | --- |
| `jobs-share-pipe-budget` | The kernel counts by user, and an agent without root can map only its own. A pipe that the supervisor created would count against the same user. The unit file could lift the host's limit, but for every other user too. |
| `stalled-requests-block-job-socket` | Connections reserved for calls do not help: the socket's backlog is one queue, so the uploads ahead of a call must be accepted and held, and any bound on those can be filled. |
| `record-locks-on-devices` | Only root can create private nodes, and the unit file's agent is not root. Intercepting `fcntl` would slow every lock of SQLite as `flock` is: a loop of that keeps a fifth of its power. It would also make those locks [fail with `EINTR`](bug-flock-fails-with-eintr.md). |
| `unlinked-file-blocks-saves` | Nothing outside the engine sees a removal in time to keep a link, so the engine must store the file in its image. That needs a new patch level on every cell, and was [built later](bug-unlinked-file-blocks-saves.md). |
| `image-cannot-be-restored` | The system files that a job has mapped could be restored as [removed files](bug-unlinked-file-blocks-saves.md), which is what an update does on Linux. But every image would have to hold them before any update, and only 32 MiB are reserved beyond the job's memory. Another engine, binary or CPU would still fail. It was not built, and `TestImageOutlastsAnUpdateOfTheCLibrary` is an expected failure. |
| `save-memory-unreserved` | Reserving a save's limit would take eight times the memory of every job in process mode. A kill for the host's memory costs no attempt. |
