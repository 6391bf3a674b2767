# What a client verifies

## Downloads

Two downloads of one output shared a partial file. One renamed it while the other was still writing, and the other then
renamed a second file with a hole in it. Both exited with 0, since only the size was checked. These options were compared on paper.

| Source of the digest | Verdict |
| --- | --- |
| The manifest's BLAKE3 chunk digests | They are stored already, but Python's standard library has no BLAKE3, and the chunk size would become public. |
| A SHA-256 that is stored at the commit | It changes the stored format, costs every checkpoint a second hash, and leaves the outputs of 0.1.0 without one. |
| The server hashes what it relays | A resumed download would send the whole prefix over the backplane again. |
| The holder hashes the verified chunks as it reads them | Chosen. A resumed download costs the holder a local read of the prefix. |

The client reads its file back, so the check covers its own disk and any earlier download. That replaced the rule that skipped a file
by its modification time, which would have kept every file that 0.1.0 corrupted. The price is that a repeated download hashes
the files on both sides. A server of 0.1.0 sends no digest; the client then trusts only bytes that it has just received.

A digest alone does not make overlapping downloads right: another process can replace the partial file between the check and the rename.
A private partial file for each process would end resumption after a kill. Downloads therefore hold a lock file, which the kernel releases
when its owner dies.

## Revoked servers

A removed server's certificate stayed valid for API clients for up to 90 days, and a client sends its token with its first request.

| Option | Verdict |
| --- | --- |
| A revocation list beside `ca_file` | It must be handed to every tenant after each removal, which is what replacing the authority already does. |
| A stapled, short-lived proof | Python's `ssl` cannot read one, and it makes every client depend on its clock. |
| Ask the other endpoints, without a token | Chosen. It costs one round trip before the first call, and 100 ms more while a minority is silent. |

One report suffices, since the other servers may be down. A revoked server could list the valid ones in turn, so a report is void when
more servers list its reporter than its subject. A tie refuses both. A client that reaches only the revoked server cannot learn anything,
and whoever has a server's disk also has the authority's key. Both cases need a new authority.

## A second download does not wait

The first version made a second download wait for the lock. A download that was suspended then blocked every other one, and a Go program
that downloaded from its own progress callback deadlocked. In Go and the command line, a download that does not get the lock now writes private
partial files. It cannot resume, and leaves them behind if it is killed.
