# A holder with a stalled disk kept its transfers open

**Found by.** An independent test of link and disk faults.

**How it showed.** A holder's syncs stalled while its platform was in a planned gap. A job on another platform, in contact, waited in its checkpoint call
until its task was rejected. Uploads and ingests that had chosen such a cell hung even after its quarantine, and eight of them blocked every later ingest of their agent.

**Cause.** A stream's heartbeats came from a goroutine that no disk delays, so the copy never failed. Only a quarantine ended the wait of a job, and a cell in a gap cannot report one.

**Fix.** The holder itself ends the wait, so no contact is needed. Once a probe of its disk has taken 10 s, it closes the pushes and uploads in progress, and refuses
new ones. The sender then treats it as any holder that has failed. That also ends a handoff to a stalled partner, whose job then continues on its cell. Reads are still served.

**Options.** A deadline for progress at the sender cannot tell a stalled disk from a limiter, or from the sync of a large version. Withheld heartbeats would
count as congestion when they resume. Refusing from the quarantine on (3 s) would stop every copy while all disks are merely slow.

**Cost.** A disk that needs over 10 s for a sync of 4 KiB, beyond its backlog of writes, receives nothing meanwhile.

**Test.** `TestHolderWithStalledDiskEndsAndRefusesPushes`, `TestDiskStopsReceivingOnlyAfterItsStallTimeout` and `TestUploadReplacesAHolderThatFails`.
