# An operator's command waited for an unrelated dead shard

**Found by** an independent test of the clients.

**Symptom.** With an operator's token and `--tenant`, a command on a healthy shard took 30 s while another shard was down.

**Cause.** The check for a misspelled tenant reads every shard. It retried for the full timeout, and then ignored its error.

**Fix.** The check ends after 5 s. A shorter timeout would skip it on a cluster that is only slow, since an unknown name takes a read of every page of tokens.

**Cost.** Such a command still waits those 5 s; one with the tenant's token does not. An outage of over 5 s lets a misspelled name pass.

**Test.** `TestTenantCheckDoesNotWaitForADeadShard`.
