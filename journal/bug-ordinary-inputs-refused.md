# An upload, an image and an output path that were mishandled

**Found by** an independent test of the clients, from reading. Each test below failed before its fix.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A platform-only artifact that had lost every copy refused a plain upload, while a task's pin prevented its deletion. | The check of its platform preceded that for lost copies. | It applies only while a copy exists. | `TestPlainUploadReplacesAPlatformOnlyArtifactWithoutCopies` |
| A job saw none of its image's files in `/etc` if that was a symlink. | The sandbox builds its own `/etc`, and skipped a symlink, which would resolve on the host. | It resolves the symlink within the image, and links each entry there. | `TestImageWhoseConfigurationDirectoryIsASymlinkShowsItsOwnFiles` |
| `umbra run --output build/x` failed after its job had run, if `build` was an absolute symlink. | A job chooses the names of its outputs, so a download follows no symlink out of its directory. | The command refuses such a path before it submits. Following it would give up that rule, and the rename of a partial file fails across file systems. | `TestRunBehavesLikeLocalCommand` |

A fourth lead was no bug. After "directory not saved", a server repeats the save twice a second, with its newest copy, once the stalled write has returned (`TestRevocationIsSavedOnceTheDiskAcceptsIt`).
