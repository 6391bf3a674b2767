# An operator's command waited for an unrelated dead shard

**Found by** an independent test of the clients.

**Symptom.** With an operator's token and `--tenant`, a command on a healthy shard took 30 s while another shard was down.

**Cause.** The check for a misspelled tenant reads every shard. It retried for the full timeout, and then ignored its error.

**Fix.** The check sets `existence_only`. The server then answers at the first token, quota or task that names the tenant, and at once if its probe shows some shards as down.
A timeout of 5 s alone, the first fix, still delayed every such command. It remains for a server of an earlier release, and for the seconds before the probe fails.

**Cost.** One API field. A misspelled name passes while a shard is down.

**Tests.** `TestExistenceOfATenantNeedsNoDeadShard` and `TestTenantCheckDoesNotWaitForADeadShard`.
