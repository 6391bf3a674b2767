# A former sole voter on an old disk started a second history

**Found by** an independent test of the replicated core.

**Symptom.** One of three servers, rolled back to a time when it was the only voter, elected itself and acknowledged tasks that were then lost. In half of the runs the two sides went on deposing each other.

**Cause.** A sole voter confirmed itself at its first tick.

**Fix.** It first pings the replicas that the directory assigns, and waits for all of them, or after 2 s for a majority. If it learns of a membership whose first change its log lacks, it discards
that log: what it has appended since may have the index and the term of other entries.

That left three cases, which a second fix addressed:

- With the credentials directory rolled back too, nothing named a peer, and the server led before their pings arrived. It now pings every server that it knows, and listens for 500 ms.
  A server that knew only itself could then never fetch the directory, so a leader sends it to each server that has an older one.
- The exceptions for a dead learner, and for the time after a restore or a forced recovery, also applied to a log that was rolled back to such a time. A file in the credentials
  directory, written before the first promotion, now ends both. A forced recovery removes it, and so does the leader of a shard that has shrunk to one replica.

**Cost.** Every start of a sole voter takes 500 ms longer. One that restarts while its shard grows needs a majority of the assigned servers.

**What has no fix.** Take a single server that restarts, and the same machine, restored whole from that moment after the cluster has grown, and cut off. Disks and messages are equal in both, and
the first must lead. So the second does too, until a peer reaches it. Requiring a majority of the servers in the directory would narrow this to clusters of one. It was rejected, because a single server
with joined but unused peers, or the survivor of a lost quorum, would not survive a restart, and could not remove those peers either.

**A later attempt** looked for evidence outside the machine, and found none that is always there.

| Option | Outcome |
| --- | --- |
| A majority of the directory's servers | Built. The expected failure stayed, since the old directory names no peer. `add-shard` on one of two servers no longer finished, so it was reverted. |
| The agents, which know the later servers | Not built. A new single server has no agent and must lead, so silence proves nothing, and agents no longer dial a removed server. |
| A client that sends the highest term that it has seen | Not built. Each run of the command line is a new client, and it would acknowledge the first lost task. |
| Pings to removed servers | Not built. Their certificates are revoked and their addresses may be reused, and a server that is cut off gets none. |

**A third fix** uses the clients, which already ask each of their endpoints for its revocations before their first call. That answer now has the revision of the directory, and calls carry the highest one.
A server that takes itself for a shard's only replica refuses a call with a later revision than its own. On real processes, with the server rolled back whole and cut off from its peers,
the command line lost 8 of 24 acknowledged tasks before, and 0 of 24 after. It costs one header a call, and a retry if a sole replica gets a call just ahead of a new directory.

Keeping the revision in the client's configuration, or after its reporter has gone, was not built. A forced recovery may discard a later directory, and a second restore of one backup repeats the first one's
revisions. Every such client would then refuse the only server until someone edited it, and configurations are often read-only.

A client that reaches only the former sole voter within its first second stays exposed, as does one that sends no revision, or any client once that server has itself made as many changes to its directory as it has lost.
For those, only storage that a rollback spares, such as a hardware counter, separates the two histories.

**Tests.** `server.TestFormerSingleServerThatIsCutOffRefusesClientsOfItsPeers`, `client.TestCallHasTheHighestDirectoryRevisionOfTheServers`, `consensus.TestFormerSoleVoterWaitsForTheAssignedReplicas`, the tests in `sole_voter_test.go` of `consensus` and `server`, and
`consensus.TestFormerSoleVoterWithAnOldAssignmentDiscardsItsHistory`, which has the expected failure.
