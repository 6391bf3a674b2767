# A move stranded a loopback connection

**Found** by an independent test of jobs. After a move in process mode a `connect` never returned, or the restore itself hung.

**Cause.** The engine restored a connecting socket by waiting for the listeners in the loop that had yet to restore them. If the order was lucky, it did not register the socket, which then received nothing.
It also left saved segments unhandled, started no retransmission, and forgot the secret of its SYN cookies.

With those repaired, one of ten moved jobs still timed out. The secret of the initial sequence numbers changes too, so a restored socket in `TIME_WAIT` ignored half of the new connections from its port for a minute.

**Fix.** `06-restore-tcp-handshakes.patch`. A restored socket in `TIME_WAIT` now gives way to any SYN, which is safe because loopback delays no duplicates.

The original case then passed in 9 of 10 runs. In the other, at a load average above 300, five jobs had neither ended nor timed out after 100 s. Starvation is suspected, not shown.
Forty moves of a similar throttled job, with a check of each thread's progress, found no hang.

**Tests.** `TestRestoreContinuesAPendingConnect` and `TestRestoredJobReusesPortsInTimeWait`.
