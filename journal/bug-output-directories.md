# Directories in outputs were refused, dropped or uncharged

Found by independent tests of ordinary jobs and of the guards.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `latest -> run-1` inside an output failed the task. | The walk followed a symlink to a directory only at its top. | `walkLeaves` follows each, and names one that forms a cycle. |
| A consumer did not find an empty output directory. | Staging, the capture and the listing knew only files. | A success stores its empty directories, and a consumer's cell asks the holder for them. |
| Deep output names could fill a disk with up to a million directories. | Only file content counted. | Each directory after the first 1,000 counts as 4 KiB of the outputs' quota. |
| An absolute symlink into the state directory failed the task. | `os.Root` refuses every absolute target. | `stateView` resolves it as the job does. |

**Cost.** Files behind a symlink count again toward the quota. Fetching a task's outputs takes one more round trip. The stored format already had directories.
A holder of an earlier release lists none. Downloads had [the same omission](bug-download-omits-empty-directories.md).

**Tests.** `TestSymlinkInsideAnOutputCountsAsItsDirectory`, `TestSymlinkCycleInsideAnOutputIsNamed`, `TestConsumerSeesEmptyOutputDirectories`,
`TestParentsOfOutputNamesCountTowardTheQuota` and `TestDeclaredOutputFollowsSymlinksAsTheJobDoes`.
