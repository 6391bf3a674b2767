# Leads on inputs and guards

| Lead | What was tried | Outcome |
| --- | --- | --- |
| Updates of a large spec exhaust a server's memory | 1,200 updates of a spec of 1 MB took followers to 2.8 GiB, with 0.5 GiB live. | In part fixed. A task that stays decoded kept the replaced records of its arena block (`TestTaskThatStaysDecodedKeepsNoOtherRecordAlive`). The peak after 450 updates is still 1.8 GiB, with 0.3 GiB live, and each update logs the spec again. The expiry of watch cursors was not tried. |
| 1,000 reads of a large spec starve another tenant | One run with 1,000 client threads. | All succeeded, and the other tenant's reads took about 0.3 s. |
| An agent adds any number of platforms | Read. | The directory refuses more than 40,000. An enrolled agent can still use those up. |
| An image's layers are not verified | Read. | [Already fixed](bug-unverified-images.md). |
| The engine's margin is in no footprint | Read. | True, and only for jobs that declare process mode. No overcommitted host was shown. |
| A holder hashes a sparse file for one read | Read. | True: `readAndHashFile` reads the holes too. Only the limit on costly reads bounds it. Not measured. |
| A download omits empty output directories | Read. | [Fixed](bug-download-omits-empty-directories.md). |
