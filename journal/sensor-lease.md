# A lease on the sensor's readings

**Problem.** The audit found three faults on the sensor's stream, and the guarantees listed each as a condition.

- A cell that was cut off from its sensor assumed half of its last reading, and metered 1,050 W under a cut to 1,000 W.
  A stream that was silent but open did not even trigger that for 15 s.
- A starved agent granted its old power for 0.4 s when it woke. The sandbox had a lease, but a timer renewed it.
- Job events in flight were lost with the stream, and the checker reported the missing exits as violations of P3.

## What counts as evidence

A limit can fall to zero at any time, so no fraction of an old reading is safe.

| Option | Verdict |
| --- | --- |
| Heartbeats from the sensor | One that waited in a socket during a pause looks new. |
| A timestamp in each reading | Needs the two clocks to agree, and no fence may depend on that. |
| The ledger's limit, when the sensor is gone | A publication is valid for minutes, and its publisher is usually the adapter that has failed. It proves nothing about the last 5 s. |
| The sensor confirms the agent's request, and the lease counts from its sending (chosen) | One monotonic clock. A delay anywhere only shortens the lease. |

The lease is 4 s and the heartbeat 1 s, so a sensor may stall for 3 s without effect, and a job has 1 s to stop.
It belongs to the process: a renewal is one atomic store and wakes no cell, and 75 processes send 75 heartbeats a second
for any number of cells. They replace the simulator's keepalive pings.

The supervisor gets the lease's end as an absolute time of `CLOCK_MONOTONIC`. A duration would start again if the order had
waited in its socket. After a pause, a cell first advances its core to the lease's end, so no job is credited with work that it did not do.

## One request in flight

The first sketch pipelined requests. With a simulator that falls behind on job events, the heartbeat then waits behind all of
them, the lease expires, and the suspension of every job produces more events. With one request in flight, the backlog stays in
the agent, and a confirmation waits for one batch from each process. The same confirmation acknowledges the batch. The simulator
remembers the last event of each cell, and drops a resent one. Only an overflow of 524,288 queued events still loses any, and it is logged.

## A cell that cannot run anything must say so

Suspension alone left a cell that looked healthy and empty to the planner.

| Option | Verdict |
| --- | --- |
| The agent ends its session | Reuses fencing, but discards the work since the last checkpoint, and hides the cell's copies. |
| Treat it as degraded | Its copies stop counting. If one adapter serves the fleet, its failure lowers the required copies to one. |
| A flag that moves jobs and leaves copies (chosen) | Moves use only free capacity on cells with a sensor, so a failure of all sensors moves nothing. |

The planner's test passed, and the first run on real processes moved nothing: the proxy had forgotten the cell's key with its
stream. With that fixed, a program stopped 3 s after its sensor's link was cut, and continued on another cell 5 s later.
