# The restart rule

## Problem

A replica whose disk was rolled back cannot know it, so every restart must be treated as a possible
loss of votes and acknowledgements. The starting design: a restarted replica is confirmed by a majority
that excludes it, never votes in the highest term that they report, and catches up before it votes;
when too many restart for that, an election needs one replica more than a majority.

## The rule as first stated has a hole with five replicas

C campaigns in term 2 and gets R's vote. R is rolled back. X, Y and D, who have not yet seen term 2,
confirm R at term 1, and R catches up with the leader of term 1. Then X votes for C, which wins with
R's forgotten vote, although R is again free to acknowledge the old leader or to vote for someone else.
With three replicas this cannot happen, because the confirming majority includes the candidate.

Options considered:

1. Crash vectors: every vote carries the voter's knowledge of everyone's incarnation. Incarnations are
   random, since a counter would be rolled back too, so a stale vector cannot be told from a new one.
2. Persist the highest granted pre-vote and report it. It adds a sync, misses leadership transfers, which
   skip the pre-vote, and turns a failed pre-vote into an election at the next restart.
3. Collect twice: once the candidate has a quorum of votes, it pings those voters, and counts a vote only
   if the same incarnation answers. Chosen. It costs one round trip an election and reuses the ping.

`models/restart.pml` confirms both sides: with five replicas and two terms it holds (3,513,671 states), and
without the second round spin finds a leader that lacks a committed entry. A first attempt with one term
found nothing, and seemed to show that the round was needless: the hole needs an earlier leader through
which R becomes active again.

The model also showed that the vote barrier is redundant for one rollback: with three replicas, removing it
gave no violation, because catching up gives the replica an entry of that term, after which it refuses every
rival of that term. It is one comparison, and stays.

## Making etcd/raft accept a log that shrank

- A leader never lowers a follower's match index within a term. Removing and re-adding the member locally
  does reset it, but the smaller quorum in between can commit an entry wrongly, and a joint change keeps the
  old progress. Replacing the member under a new identifier costs three membership changes. So the follower
  compares its log with the match index in the leader's pong and, if it lacks that entry, raises its term.
  A wiped disk thus costs one election; an ordinary restart costs none. (Later, only a rollback did: see [tails.md](tails.md#on-separate-machines).)
- A heartbeat's commit index is trusted blindly: beyond the log it panics, and within a divergent log it
  would commit the wrong entries. The host lowers it to what this incarnation knows to match.
- Identifiers are hashes of server names. Raft forbids reusing one because its new owner forgets the old
  promises, which is exactly what the rule covers. An empty replica therefore needs no configuration.
- A leader that is the only voter answers ReadIndex before it has committed in its term, which is stale when
  the commit index was not synced. The host holds such reads back.

## Two rollbacks among five

The extended quorum tolerates one rollback, but an ordinary minority of five is two. So it is a last resort:
a replica waits for all peers (or 2 s) before using it to end its probing, a candidate yields to any
reachable voter with a better log, and replicas that know they lost their log do not count toward the
intersection. Two empty disks of three therefore stop the shard until an operator forces recovery.
(That was not enough: see [bug-two-rollbacks-lose-decision.md](bug-two-rollbacks-lose-decision.md).)

## Forced recovery

A former member may hold committed entries that the survivor lacks, under terms that the survivor will
reuse. Each forced recovery starts a new generation; messages of another generation are ignored, and a
former member discards its log only once the new membership lists it again.
