# Leads about starved servers, many sessions and memory

The runs here shared 20 cores with other work, at a load average of 180 to 300. They say what is lost or wrong, and nothing about speed.

| Lead | What was tried | Result |
| --- | --- | --- |
| Forwarded calls bypass the pacer | Read | True, and fixed: each now waits for its turn (`router.TestEachForwardedCallIsPaced`). The gain under starvation was not measured. |
| Successes without an exit event, and spurious fences, with a session for each cell | One checked run with 3,200 sessions at 3,000 requests a second. All servers paused for 4 s, and later the simulator for 9 s | None among 16,323 checked successes, and no spurious fence. Recordings now wait up to 30 s for late events; the first ones had ended without them. |
| Starved servers miss the ledger's deadlines | The same run, in which the leader got one core | Repeats: 3 late publications, 1,631 overdue deferrals and 4,377 stuck tasks among 29,958. It is the [condition on time](promises-consensus.md). |
| In one seed of the simulation, a leader's time was an hour behind 20 s after all clocks were corrected | The seed's log | No bug. One clock had meanwhile jumped back to that same wrong time, which restarts the 15 s of a step forward, as the manual says. The check now counts from the end of such a jump. |
| A leader's memory grows by 85 MB a minute after a stall | 3,000 tasks a second offered on 640 cells with a retention of 60 s; all servers paused for 75 s | Not repeated. The three had 686 to 884 MB before, at most 1,140 MB after, and 847 to 910 MB nine minutes later. |
| Audit, usage and join-token records are never deleted | Read, for join tokens | [Fixed later](bug-join-token-records-stay.md) for those. |
| Round trips of seconds leave a shard without a leader | Not tried | Outside the condition on time. A sample of a clock is unusable beyond 1 s. |
| Late limits, and ledger time ahead, after a restart with a million tasks | One run | Inconclusive: the servers were restarted while the tasks were still being submitted, and the run timed out. [Later runs](unexplained-findings.md) met both bounds. |
