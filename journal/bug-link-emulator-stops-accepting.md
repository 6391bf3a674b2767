# The simulator stopped accepting connections, and the runner failed on a wiped cell

**Found by.** An independent run of the mission on 640 cells.

**How it showed.** After about 330 s the simulator had 20,000 descriptors, and from then on every connection over a ground link failed. In another run an ingest failed, which left the history incomplete.

**Cause.** The link emulator kept each dial until its gap ended, although the agent had long abandoned it, and ended its accept loop at the first error. The runner wrote into a spool that a wipe had removed. It would
also have taken an entry that a wipe deleted for a complete artifact.

**Fix.** The emulator notices that the dialer has closed, and accepts again after an error. The runner repeats an ingest that a wipe or a rollback has overlapped. A full backplane proxy no longer
takes a connection whose bytes wait for the link for an idle one.

**Tests.** `TestProxyClosesAbandonedDialInGap`, `TestProxyAcceptsAfterErrors`, `TestFullProxyKeepsConnectionWhoseBytesWaitForTheLink` and `TestIngestSurvivesWipeOfItsCell`.
