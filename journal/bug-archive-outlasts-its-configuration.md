# An archive stopped for good after a rotation of the authority

**Found by.** An independent test of the operator's tools.

**How it showed.** After `rotate-ca` and a rolling restart, the archiver logged `certificate signed by unknown authority` for good, and never exited.
A restore lacked every later commit. Replacing every server did the same.

**Cause.** The archiver read `ca_file` and `endpoints` once, and took every failed connection for an outage.

**Fix.** The archive already receives the cluster directory, over a connection that it trusts. The archiver now also uses the servers and authorities of the newest one, so
neither change needs the operator. It reads its configuration again whenever the directory changes, and each second while no server answers. If servers have refused its token, or it their certificates, for 3 s, and none has answered, it exits with that error.

- Reading `ca_file` again is not enough: the archiver runs on another host than `rotate-ca`, so nothing rewrites its copy.
- Exiting after any long silence would end an archiver that should wait through an outage. Servers that are all gone look like one, so that case is left to the alert.
- A restarted archiver uses the archived directory only after a second without an answer, and its authorities only if `ca_file` has no newer one, which may have replaced an exposed key.

**Cost.** One more connection to a server whose endpoint differs from its address in the directory.

**Tests.** `TestArchiverOutlastsItsAuthority`, `TestArchiverOutlastsItsServers`, `TestArchiverThatHasMissedARotationFails`.
