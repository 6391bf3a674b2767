# A removed file prevented every save in process mode

**Found by** an [independent test of the engine](leads-engine.md).

**How it showed.** A job with a `tempfile.TemporaryFile` in its state directory was never saved, and a drain waited until it had finished. So it was with a removed working directory, executable, FIFO or socket.

**Cause.** A restore opens each of the job's files by its path, so the engine refused to save one that has none.

| Option | Outcome |
| --- | --- |
| Keep a hidden link at the removal, as NFS does | Not built. It changes every removal and renaming of an open file, and the job would have to be kept from seeing the link. |
| The engine puts the content in its image | Not built. It holds that in memory, which nothing reserves, so only small files would work. |
| **Chosen:** the agent copies the content, and the engine records the rest | It changes only saves that used to fail. |

**Fix.** After a save, the agent copies each file without a link that the engine has open to `image/removed/`, with its holes. Before a restore it moves those into the state directory, where the engine opens and deletes them before the job runs.
The engine recreates removed directories the same way, and links a file that still has another name, so that both stay one file. Inode numbers, modes and times are kept.

The agent asks for that in each save, so an earlier agent with the new engine still gets the refusal, and never an image without the content. The earlier engine is still accepted, and no job moves to it from the new one.

A first version deleted the copies when the job resumed. That would have damaged checkpoints, since a capture reads the image after the pause. They are now deleted after the capture.

**Cost.** Each save copies those files whole during its pause, and reads the copies. Nothing else reserves disk space for them, so a save fails, with that reason, if they would take the job beyond its `state`. Operators must build the engine again.

**Tests.** `TestJobKeepsTheFilesThatItHasRemoved`, over one save and two moves, replaces the expected failure. Two tests that used a removed file to make saves fail now use one that exceeds half of their `state`.
On real processes, two jobs, one of them with a secret, kept 22 such files through checkpoints every 2 s, two drains each and a kill of every agent, and gave the result of a run outside Umbra.

A trial of 15 further cases, as root and as an ordinary user, found that the latter could not restore a job that had made its state directory read-only: `TestRemovedFilesAreStagedInAReadOnlyDirectory`.
A save still fails, safely, for a removed symlink that the job holds with `O_PATH`, and without root for a removed file that its owner cannot read.
