# Replicas, grants and fencing

**Problem.** A copy may be deleted only after a committed release, a receipt may arrive after its holder
has deleted the data, and a restarted agent must not start a second instance under an old epoch. These
were design decisions, made from failure cases and not from measurements.

## Replicas are designated before they hold data

The first idea was that a holder pins whatever it verifies and later asks the leader whether it may delete
it. That needs a query protocol, and a rule for versions that are verified but not yet acknowledged.

Instead the object record lists its replicas from the job's start, each with a *grant*: the sequence of
the designating transaction. A cell accepts data only for a grant in its schedule, and deletes it when
the grant has gone. A receipt names the grant, so one that was issued before a release cannot count after
the same cell is designated again. The list also serves as the authorization for transfers and as the
storage reservation.

## Fencing a cell does not void its copies

The first draft incremented a cell's incarnation when it was fenced. That loses data: if all three
holders are fenced during one long outage, the ledger drops their replicas, and each deletes its intact
copy when it returns. Now only a new disk changes the incarnation. The copies of a lost cell do not
count, and are released only once enough others are verified.

## A restart gets new epochs from the ledger

An agent could sync a record before each start, at one fsync a job. Instead it registers a random boot
ID, and the registration transaction increments the epoch of every instance that the agent does not list
as retained. Starting a job needs no disk.

## Outputs are part of the checkpoint

A separate staging area for outputs would need its own replication, repair and release. As a second tree
of the checkpoint they commit with it by construction, and content addressing keeps the earlier outputs
from being sent again. When the task ends, the object drops the state tree and keeps the result.

A job without data has no object at all. Its checkpoint is a number in the task record, so moving it
costs one pause and one commit.

## The second and third copy share a platform

A chain from platform A through B to C crosses backplanes four times (A, B twice, C). With both copies on
B it crosses three times, and still meets the rule of two platforms.

## Sharing the backplane among periodic checkpoints

Worked by hand for 60 jobs of 20 MB, 10% dirty, at 100 Mb/s:

| Rule | Result |
| --- | --- |
| A share in proportion to power | Always fair, but a 25 W job on an otherwise idle platform gets one checkpoint in about 1,100 s. |
| First come, up to half of the link | At a requested 10 s, half of the jobs get it and the rest fall to the floor. |
| 2/(n + 8) of what is free, with a power-proportional floor (chosen) | All 60 get a requested 30 s. At a requested 10 s about half get it, and the interval then grows gradually to about a minute. |

The factors were raised later; see [checkpoint-age.md](checkpoint-age.md).

## Small shards

Two behaviors looked like faults, and were kept. A shard of three cells acknowledges two copies once one is lost;
requiring three would stop every job with data from finishing until an operator acts, and the ledger still refuses
when most cells are lost. And on two platforms, one's link outage holds up the other's commits for the grace period.
The alternative is to acknowledge copies on one platform although the shard has two, which breaks the promise exactly
when it is needed. The jobs run on meanwhile, and their exits are credited with their true times.

## A record must stay small

A checkpoint listed all its new outputs, up to 3.3 MB, and every later revision of the task repeated the list. A cut
of a cell with 22 such jobs made a transaction of 72 MB, which no leader could propose. The result tree's digest
already commits every output, so the record now lists the last 64. Job events still carry all, for the checker.

## Replicas that were all on one platform

The audit ran on separate machines at `1b4c312`. Three servers with one shard, and five with two, passed its 30 checks. On 640 cells and
four shards, six jobs with data never finished: they were accepted in the second in which all agents returned from a power loss. Only one
platform was connected then, so each got four replicas there, and repair stopped at four. No checkpoint or result could reach two platforms.

Repair now designates a further replica whenever it adds a platform (`8cccaca`), and
`TestJobStartedWhileOnlyOnePlatformIsConnectedCanCheckpointLater` fails without that. A shorter [audit](release-audit.md) of the fix passed. The first run had one metered
excess on a cell that was cut off from its sensor, which is open.
