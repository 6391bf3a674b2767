# An ingest for one platform accepted copies on others

**Found by.** An independent test of the clients, on real processes.

**How it showed.** `artifact ingest --platform-only` succeeded and deleted its staged file, and the artifact had no copy on that platform.

**Cause.** A creation with the content of an existing artifact continues that one. It compared their platforms only if the existing one had a platform and the new one had none.

**Fix.** It is refused if the existing one belongs to another platform, or is an unfinished upload. A complete artifact of the whole fleet is still accepted, since it is stored more safely.

**Test.** `TestPlatformOnlyIngestIsRefusedIfItsNameHasHoldersElsewhere`.
