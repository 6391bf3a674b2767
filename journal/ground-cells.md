# Which copies go to ground cells

**Problem.** An acknowledgement needs two platforms, so without crosslinks no result was acknowledged, and goodput was 0.65. Uploads and downloads needed a platform in contact.

| Option | Verdict |
| --- | --- |
| Every object has a copy on the ground | Not built. Periodic checkpoints would fill the scarcest link, and no version could be copied in a gap. |
| Small objects do | Not built. Without a plan the link's rate is unknown, and 64 KiB is not small at 128 kb/s. |
| Only uploads, final results, and what no crosslink can carry | Chosen. |

A ground cell has no power in `ComputeCustomerLimits`, so the budget check of `Apply` keeps jobs off it.

**Measurements.** The default wave on 4 x 16 cells with three ground cells and no crosslinks, one run each on real processes at a load average of 95. The aim was 0.92. The checker reported nothing.

| The outage is | Goodput | Exit to acknowledgement: p90, longest |
| --- | --- | --- |
| Planned | 0.931 | 0.2 s, 0.6 s |
| Not planned | 0.940 | 8.3 s, 26 s |

**What failed first.** Only new replicas avoided a failed crosslink. Each running job then found out for itself, with two dial timeouts for each of two holders, so a quarter of
the results took 40 s, and 21 of a shorter run were unacknowledged at its end. One failure now redirects every copy of the platform that is waited for.

The seeded simulation found that a ground cell with published limits counted as too hot to receive, which left results unacknowledged for good. A trial by hand found that it counted
as a cell whose rating was still unknown, so a task that no cell could run was deferred instead of rejected.

**Order on the link.** Priorities at the level of bytes would starve a transfer's heartbeats, and fail it after 10 s. So a limiter admits whole frames by priority, and the pacer below it
yields to control traffic. The order holds within one agent process, and not among those of a platform. Inputs cross the link in the other direction, so they do not compete with results for the limiter.
