# A later instance hid the loss of an earlier one's logs

**Found by** an independent test of the whole system.

**How it showed.** A full disk ended a job's first instance, and cost the 100 lines after its checkpoint. Once a second instance on that cell was cancelled, `task logs` no longer named the loss.

**Cause.** The cell kept all files of the second instance, among them the prefix of the first one's log that the checkpoint had restored. The server took any file of an epoch for its whole log.

**Fix.** Before it keeps logs, the agent adds the empty file `restored.EPOCH` for each earlier instance of which it has kept nothing. The server sends those lines, and then the notice, which now names a full disk among its causes.

**Cost.** A cell that cannot create the marker keeps no logs of the later instance either, and the notice says so. A full disk still costs the lines, as the manual says. An earlier server ignores the marker.

**Test.** `TestKeptLogsMarkARestoredPrefix`, `TestRestoredPrefixIsNamedAsALoss`.
