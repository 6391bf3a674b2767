# Client failover

## Problem

Answers must resume within 70 ms of a leader's crash, and within 1 s of a silent partition. A crash
resets connections, so the client only needs warm connections to every server and an immediate retry.
Silence is harder: a fixed timeout that is short enough for a partition also fires under overload, where
each retry adds load.

The client therefore measures silence for each server, not for each call. A server that has answered any
call of this client in the last 400 ms is busy, not silent.

## Cancelling was wrong

The first version cancelled a silent attempt and doubled the timeout, which needs no goroutine for each
call. We reasoned that the commit goes on in the server, so a cancellation loses nothing. But the retry
waits for a commit of its own. A lone caller, such as the telemetry publisher, has no other answers to
show that the server is alive, and with commits of 1 to 2 s it cancelled each attempt just before the
answer: one publication took 13 s, and the promise checker reported it as late.

The second version keeps the silent attempt alive, sends the call to another server too, and takes the
first answer. A call has at most one attempt on each server. Without that rule, retries after
`unavailable` would rotate back to the silent server until all of them hung there.

The longest gap in answers, with 3 servers, 16 cells, 400 requests/s and five faults of the leader in
each run. The three runs of each version were side by side, on a machine with a load average above 50 on 32 cores.

| Fault | Cancelling | Hedging |
| --- | --- | --- |
| SIGKILL | 40, 40, 126 ms | 50, 76, 51 ms |
| Isolation | 765, 721, 745 ms | 842, 748, 752 ms |

We had expected hedging to shorten the gap after an isolation as well. It does not: the election takes
longer than the first timeout in both versions. Its gain is confined to slow commits.

## Leader hints

A follower names the leader in a trailer, and the client moves there to save a hop. It ignores the hint
for 5 s after that server has failed it, since the leader may be reachable from its peers and not from
the client.
