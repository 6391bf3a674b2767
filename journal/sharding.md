# Routing among shards

## Overflow

A task's home shard is a hash of its tenant and request ID. If the home is full, the task should go to a
shard with room, but no request may pass through a coordinator.

| Option | Verdict |
| --- | --- |
| Ask other shards for a dry run | A second planning step for each deferred task, at the time when planners are busiest. Not built. |
| Shards report their backlog and free power | Kept later; see [uneven shards](#uneven-shards). |
| Each server averages the first decisions that it relays | The first design. It needs no messages. |

A server offers the home the less pressed of two random shards, and the home uses the offer only if it
cannot start the task. In the first design, the first rule made an offer only if the other shard's pressure was clearly lower.
That never fires at a low request rate, because pressure decays between requests and a full home looks
like an idle one. The second offered any shard with low pressure.

Goodput on real clusters of 640 cells, from `umbra scenario generate wave --state 0`. The runs of a row
were side by side on a shared machine, once each. The planner changed between the rows.

| Seed | Rule | 1 shard | 8 shards | 8 shards, no overflow |
| --- | --- | --- | --- | --- |
| 11 | First | 0.9077 | 0.9038 | 0.9019 |
| 12 | Second | 0.9481 | 0.9450 | 0.9460 |
| 13, with state and a leader crash | Second | 0.9350 | 0.9303 | Not run |
| 41, with state, after the planner's next changes | Second | 0.951 | 0.946 | Not run |

Eight shards cost 0.3 to 0.5 points. We had expected overflow to be what closes that gap, and it makes no
measurable difference here: 400 hashed requests a second load equal shards equally. It stays for unequal
shards, and for one that was added later and is nobody's home.

The runs of seeds 11 and 12 failed the check `P2/reserved_over_limit` by a few watts. The fault was the
checker's: it dated a transaction at the start of its millisecond, before the rise in the limit that caused
it. Seed 13 ran after that fix, without a violation.

## Uneven shards

We wanted waiting work to use another shard's idle power, and measured first what that could gain. Each scenario is `umbra scenario generate wave --seed 7 --state 0 --flat` on
four shards, with limits added for the platforms of single shards.

| Scenario | Limits | `--load` |
| --- | --- | --- |
| Small | Shard 0 has 40% of its power throughout | 0.85 |
| Cut | Shard 0 falls to 25% for 70 s, without notice | 0.9 |
| Plane | Each shard in turn is in eclipse as a whole, for 35 s | 1.0 |

The first table is goodput in virtual time, from a throwaway harness that ran one evaluator a shard. Its handover cancels never-started tasks on the most pressed shard and
submits them to the least, four times a second and at no cost, so it bounds what a fenced transfer could gain. The parentheses give the share of tasks that overflowed.

| Design | Small | Cut | Plane | The ordinary wave |
| --- | --- | --- | --- | --- |
| One shard | 0.945 | 0.937 | 0.943 | 0.952 |
| No overflow | 0.887 | 0.920 | 0.927 | 0.952 |
| Averages of relayed decisions, as in 0.1.0 | 0.925 (12%) | 0.930 (16%) | 0.930 (17%) | 0.955 (11%) |
| The same, and tasks that need approval overflow too | 0.941 (14%) | 0.933 (18%) | 0.930 (18%) | 0.955 (11%) |
| Reported pressure and largest cell. Kept | 0.946 (6%) | 0.931 (14%) | 0.927 (14%) | 0.954 (6%) |
| Pressure, and a handover of waiting tasks | 0.949 | 0.933 | 0.926 | |
| One shard whose started jobs may move only within a quarter of the platforms | 0.945 | 0.923 | 0.923 | |

Most of the loss of a small shard was a fault: a task that needs approval never overflowed, and those are the tasks that its cells cannot hold. A handover adds at most 0.003, for a
third commit and a task whose versions come from two logs, so it is not built, and P1 and P4 stay within one shard. The last row explains all that remains: a job that a cut
suspends cannot move to another shard's platforms. Moving platforms between shards would not help it either, so the remedy is to give each shard platforms from several orbital planes.

The pressure is the power of the queued waiters, less the free power, over the limits. It rides on the probe that every server already sends four times a
second. It is no better than the averages on the whole, but needs a quarter to a half fewer second commits, and knows when a task cannot fit a shard's cells. Work in place of power, free power alone,
forwarding without a first search, and forwarding every unlikely task were each within 0.006 of it. The other design is the commit "Let a task that needs approval overflow".

| Real processes, one run each | Small | Cut | Plane |
| --- | --- | --- | --- |
| One shard | 0.945 | 0.936 | 0.947 |
| Four, before | 0.928 | 0.930 | 0.933 |
| Tasks that need approval overflow | 0.940 | 0.927 | 0.933 |
| Pressure, with twice the margin that we kept | 0.946 | 0.930 | 0.924 |
| 6a715c6, seeds 301 to 303: one shard | 0.964, 0.964, 0.961 | 0.954, 0.955, 0.953 | 0.958, 0.954, 0.959 |
| The same: four shards | 0.965, 0.966, 0.963 | 0.950, 0.948, 0.938 | 0.940, 0.945, 0.944 |

Those tables counted only the waiters that the plan selects, and their backlogs were short. In a long backlog that sum stops rising once the supply is taken, so the most overloaded
shard looked like the best target. With 1,000 requests a second on 1,600 cells, two of four shards got 64% of the tasks. Counting every queued waiter fixed it.

| Real processes, side by side, one run each | That overload | Small | Cut |
| --- | --- | --- | --- |
| One shard | 0.943 | | |
| Four, with the averages (c299a07) | 0.938 | | |
| Selected waiters only (6a715c6) | 0.885 | 0.967 | 0.951 |
| The same, with offers only to idle shards | 0.941 | Not run | Not run |
| Every queued waiter. Kept | 0.942 | 0.965 | 0.950 |

## Moving a home

Homes were at first fixed, so a cluster that grew from one shard still committed a record for every request on
that shard. The obstacle is that the old home holds 30 days of request IDs for each slot.

| Option | Verdict |
| --- | --- |
| Ask the old home about every request until its IDs expire | For a month, each request needs two shards and one more round trip. Not built. |
| A Bloom filter of the old home's IDs on every server | A new format to build, ship and version, and the old home still answers each hit. Not built. |
| Give the new home a pointer for each ID | Kept. It costs one small commit an ID, once, and ends in the state that pinned tasks already produce. |

No task moves. A server with a stale table is stopped by a fence in the old home's log, which is one number: the
oldest version of the table that may create a record there. A fence for each slot would have needed the hash inside
the shard. The first server that reads the old home for the move commits the fence, so no coordinator orders the steps,
and the bulk copy is the same import that a request does for itself. Reads return the fence, so that a stale
server does not answer `not_found` for a task that the new home has acknowledged.

The first version skipped a pointer whose owner was the new home, as useless. An audit showed the result for a pointer
whose task had never been decided: the new home was free to forward the retry back to the old one, and 32 of 100
such IDs then failed for good. Now the owner of an ID never changes. The new home gets a pointer to itself, and a
submission that has followed a pointer passes over any pointer at the owner.

The first copy took one page of 250 IDs at a time, from one old home after another. Moving 187 slots of a cluster with about
7 million IDs had not ended when we stopped it after 90 s. Each page waits for a linearizable read and then for a commit, so round
trips bound it. We repeated that on three machines: 185 slots with 1.25 million IDs, from two shards to the third, at 16,000 requests a second. Each row is one run.

| Copy | Time | p99 of the minute, and of its worst 10 s | Cores for reading, at an old home |
| --- | --- | --- | --- |
| One scan of the request index | Over 56 s | 42, 52 | |
| Four scans of it for each old home | 47 s | 82, 107 | 0.85, in random reads of the records |
| One scan of the records for each old home | Over 56 s | 47, 52 | 0.24 |
| The same in pages of 1,000. Kept | 43 s | 64, 136 | |

That is 29,000 IDs a second into one shard. Those machines have a p99 above 100 ms at such a rate of ordinary requests too, so the remaining
trade is between the time and the new home's latency. We took the shorter time, since a moving slot depends on two shards until the copy ends.

Reading the old code also showed a race, which we did not reproduce. It skipped a record that a newer one had superseded, counting on the scan to reach the newer.
That one could have been written after the page's iterator was opened. The scan now returns the newer record instead.

## Quotas

An equal split of a quota was the first idea, and is wrong for ordinary tasks: 500 W over 8 shards rejects
a task of 120 W for good. So each share carries the total, a shard rejects only against the total, and a
task above the share waits. The leader of shard 0 moves unused share to waiting tasks. It lowers shares,
reads again, and only then raises others; a property test lets tasks take any free share between the
steps, and applies each step to a random subset of shards.

The first rebalancer summed a tenant's live tasks from a listing, which scans the tenant's whole history
of request IDs. It now reads the planner's totals.

The default quota at first applied on each shard by itself, because a record on every shard for each of 300,000
tenants was out of the question, as was visiting them all. Now an even share of the default needs no record. A shard
lists the tenants that this share has held back, only those enter the rotation, and they leave it when idle.

A tenant that already had shares used to wait for its turn in that rotation. The audit met this on a new shard, where every share
starts at 1: with 3,000 quotas a turn comes every 94 s, and until then the tenant's calls are refused. Such tenants are now listed too, so the
next round serves up to 32 of them. Dividing every quota before the shard opens would have covered only that one cause of a wrong share.

The audit then found 13 live tasks under a quota of 12. A share was never below 1, because 0 selects the default. That is nothing in
milliwatts or bytes, but a whole task. A shard can now have a share of no tasks, and a refused task counts as waiting for 10 s, so
that a quota below the number of shards still moves to where it is needed. The first version timed those 10 s on the ledger's
clock, which stands still on an idle shard; the new test hung on it.

## Listings

A sorted listing merges the shards. The first version read a full page from every shard for each page
that it returned, so its cost grew with the number of shards. Reading pages of a fraction of the size, and
refilling only the shard that runs out, reads each item about twice. Assigning new platforms had a similar
flaw: it counted every shard's platforms again for each one.

| 64,000 cells on 16 shards, one server | Before | After |
| --- | --- | --- |
| List every cell (3 runs) | 1.3 to 1.9 s | 0.43 to 0.51 s |
| First telemetry of 32,000 platforms | 7.4 and 7.7 s | 1.0 s |

On 15 machines the same listing took 7 s, because each page refilled its shards one after another, at a round trip each. They now
fetch their next pages together, and it takes about 3 s.

A watch at first ended when any shard was unavailable, so one shard's outage stopped every waiting
client. It now retries that shard while another answers, and a watch of one task follows only its owner.

## A shard needs two platforms

A new platform at first went to the shard with the fewest. An audit found what follows: a shard counts
platforms among its own, so one with a single platform acknowledges checkpoints that the loss of that
platform destroys, although the fleet has others. An empty shard now gets platforms only in pairs, and
jobs with data avoid a shard to which an operator has given just one. Artifacts had a related flaw, since
their home could be a shard without cells; the first artifact now fixes the shards that store them.

## A pointer without its task

A failure between the two commits leaves a pointer whose owner has no task. An audit showed the result:
reads said `not_found`, while a submission with another spec got `already_exists` from the pointer.

The suggested repair was that whoever follows such a pointer completes the submission. But the owner may
equally have finished the task and expired it, and a read would then run the job again. Instead only the
owner judges the spec: a conflict at a pointer is passed on, and the first spec to arrive wins.
