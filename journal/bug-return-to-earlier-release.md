# The way back to an earlier release lost outputs

**Found by.** An independent test of the operator's tools.

**How it showed.** After an upgrade, a job wrote a version file of format 3. The operator returned to 0.2.0 by restoring the backup from before the upgrade, as the manual said. The job's holders sent no inventory,
and after `finish --force` its outputs from before the upgrade were unreadable. The earlier `backup restore` also refused the upgraded credentials, and deleting those voided every token.

**Cause.** The procedure set back the ledger alone. The cells' data and the servers' credentials stayed in the newer formats.

**Fix.** A released program cannot be taught a later format, so the procedure is what changes. The upgrade now copies the stopped agents' data directories and the servers' credentials, and the way back puts those in place.
Writing only old formats until the operator confirms the upgrade was rejected: every new record of every release would need an old form as well.

**Cost.** The space of the copies, unless the file system shares blocks.

**Test.** It needs an earlier release's binary, so the repository has none. On real processes, the new procedure returned a job to 0.2.0 with every output from before the upgrade and with valid tokens, and `finish` needed no force.
