# Simulated limits, forecasts and backplanes

## Ramps as steps

The ledger takes piecewise-constant limits and the hardware ramps. A step at the ramp's lowest value is safe, and
wastes the triangle above it; more steps make every profile on the cell longer. On the wave with seed 1:

| Highest step | Power budget that the published limits hide | Steps in the longest forecast |
| --- | --- | --- |
| The whole 35% | 3.22% | 5 |
| 10% | 0.86% | 11 |
| 5% | 0.51% | 21 |
| **2.5%** | 0.28% | 41 |
| 1.25% | 0.16% | 61 |

The goodput target leaves 6% for every loss together, so one step was out of the question. The figures include
ramps that were not forecast, which are published once a second. Steps are aligned to the ramp and not to the
time of publication, so a refresh repeats the same steps and is never a cut.

## Published limits ran ahead of sensed ones

The forecast was conservative against the model's curve, and a property test showed it. That was the wrong
property. A cell has the last *sample* of the curve, and the promise checker found two ways to exceed it:

- On a rising ramp, a forecast step began between two samples: 1,475 W were booked with 1,388 W sensed.
- The present value of a rising ramp was computed again at publication, 0.1 ms after the sample and a few
  milliwatts above it. One wave had 463 such violations.

Now a cell is sampled at each forecast step, a rise is forecast 200 ms late, and the published value is capped at the
sensed one. A test runs the sampler late against a forecast, and fails without either of the first two changes.

## Publishing

A failed publication puts its cells back in the queue instead of being resent, so an outage leaves one entry a cell
and the first call after it carries the newest state. The first timeout was 1 s, doubled after a failure, to get
away from a silent leader. On an overloaded host commits took 1 to 2 s, each success reset the timeout, and limits
arrived 5 to 13 s late. The client already leaves a silent server, so the timeout is now a constant 4 s.

A cut on every platform takes the simulator 1.3 to 1.4 ms up to its last publication at 640 cells, and 69 to 73 ms
at 64,000, with the servers replaced by a counter (`go test -bench FleetCut ./internal/simulator`). A platform's cells
share one curve until an event names one of them. With orbits and 64,000 cells but no agents, it used 6% and 19% of
a core in two 10 s samples on a busy machine.

## The backplane

Limiting in the agents would have let the system under test meter itself, so transfers pass through a proxy.
`go test -bench Proxy ./internal/simulator/backplane`, three runs on a busy 32-core machine, in MB/s:

| Cap | One stream | Four streams |
| --- | --- | --- |
| 1 Gb/s (125) | 130 | 127 |
| 10 Gb/s (1,250) | 1,276 to 1,294 | 1,294 |
| None | 1,146 to 1,361 | 4,808 to 5,163 |

The excess over the cap is the 50 ms burst in a run of one to three seconds. One stream has no margin at 10 Gb/s, but
a TLS stream is slower still, so splicing was not tried.

## Orbits

Secular J2 with a cylindrical shadow is within 9.3 s of all 28 transitions of the GMAT reference, against a 90 s
ramp, so SGP4 was not written. One test was wrong at first: it expected a dawn-dusk orbit to have no eclipse in any
season, and the model found the real ones around the June solstice.

## A simulator that is late

On an overloaded host a wave had reservations 3 W above "the simulator's limit" in a rising ramp. The ledger had followed the
forecast, and the simulator had taken its sample more than 200 ms late, so the record showed a limit that the model never had.
It now records each missed change with its own time, before any later draw of that cell. A late cut is dated earlier too, which is stricter.

## A rise within a millisecond

One run in three with a simulator that was stopped for 0.4 s of every 2 s still had a `reserved_over_limit`, and twelve further runs had none.
The first guess was that the stops delayed publications, but 0.4 s is far below the 5 s that a cut has.

The simulator publishes a rise 200 ms late, and dates a missed change back only if it is at least 200 ms late. The two bounds meet exactly.
The server then truncated the published time to its millisecond. A simulator that woke in the remainder of that millisecond recorded the rise
after the reservation had begun. The steps of a ramp start at any nanosecond, so a stall has a small chance of ending there.

To test that, 100 platforms rose 1 ms apart, each with a booked task, and one stop of 0.4 s ended among them.

| Rises start at | Version | Runs with the finding |
| --- | --- | --- |
| A whole millisecond | 0.1.0 | 0 of 4 |
| 0.9 ms after one | 0.1.0 | 4 of 4 |
| 0.9 ms after one | A rise is rounded up | 0 of 4 |

Dating changes back sooner would have hidden the finding, but the ledger would still have counted on power before its publisher's time.
The server now gives each millisecond its lowest published limit. The history of the original run was not examined, so its cause is inferred.
