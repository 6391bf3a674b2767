# Downloads misread `tail=0` and an empty `--output`, and named directories in two ways

**Found by** an independent test of the clients.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `/v1/logs?tail=0` returned the whole log | 0 stood for an absent parameter | It returns no bytes, and excludes `follow` like any other `tail` |
| `task outputs --output ""` downloaded nothing, and exited 0 | The empty string stood for an absent flag | It is a usage error |
| The outputs of `x=y` went to `x=y`, but to `x%3Dy` in Python | `url.PathEscape` leaves `$&+:=@` | The command line encodes them too |

`--label KEY=` was reported with these, and is no bug. A label may be the empty string, and that filter matches only the tasks that have such a label.
Nor is an empty `tail=`, which returns the whole log: like an empty `stream=` or `follow=`, it means the default.

**Cost.** A directory of an earlier download whose ID has one of those characters must be renamed, or is downloaded again.

**Test.** `TestOutputsRefusesAnEmptyDirectory`, `TestDirectoryNameEncodesReservedCharacters`, and the cases with `tail=0` in the tests of `/v1/logs`.
