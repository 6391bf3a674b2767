# A quota across shards is a bounded counter

**Problem.** One server, the coordinator, moved a tenant's shares in two steps: it lowered some, read again, and raised others. Quota between
the steps was in no record. Staying safe through outages took a stored upper bound for each shard, a fallback coordinator with takeovers, and budgets in memory.
That was 1,160 lines outside every simulation, and this journal has many bugs in them. A share of nothing could not be stored.

**Design.** A share is an even part of the total, plus what the shard has received, minus what it has given. Both are cumulative counters for each peer.
The donor commits first, and `Apply` refuses a gift of held quota. The receiver then takes the later of its counter and the donor's. So commands may be
lost, repeated and reordered, and no server has a role that safety depends on. `planner/quota` turns the shards' reports into commands, as a pure function.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| A changed total | The even part follows the total, so a share can be negative. Debts are paid before anything else. | A stored initial share: a new default quota would need a write for every tenant on every shard. |
| Where the total is | In every shard's record, with a version. Any two shards agree on it without shard 0. | A setting of shard 0, as before: no share could move while a copy was in doubt. |
| A new shard | It gets an even part, and pays the others' debts before it opens. | A part of 0: the first task of every tenant there would be refused. |
| Freed quota that another shard waits for | A stored ceiling, by priority. | Giving held quota: the shares would no longer bound the use. |
| Victims | The servers ask each donor for whole tasks, by priority, and prefer one that is already saving. The claimant's own shard is a donor too. | One donor at a time: saves on several shards would be serial, which [was a bug](bug-serial-quota-saves.md). |
| Spare quota | Spread evenly once a shard has less than half of its part. | At every visit: each task that starts or ends would change the limit on live tasks, and cost a commit on every shard. |
| Stored shares | An offset from the even part. Shard 0 takes the offset with which all sum to 0. | Even shares: waiters would start beyond the total before the first round. |
| A restore | The donor takes the receiver's counter, even into debt. | No share until every peer has answered: a restored shard would refuse every task while another is down. |

**What the simulation found.** It runs two to five planners under servers with stale reports of any subset of them. Its rule: what the shards use, or may
take without asking, is within the total, or within what they used when the total was lowered. A server that delivers a gift before its commit breaks the rule, as it should.

| Seeds | Finding | Fix |
| --- | --- | --- |
| 1 of 60 | A donor gave in order of shard, and so left a debt unpaid while a victim was saving. | Gifts are a list, debts first. |
| 1 of 3,000 | Above a lowered total, a critical task started on the quota of its first victim while a second was still saving. | The ceiling for an overdraft is computed before victims are chosen. |
| 1 of 10,000 | After a restore of shard 0, a new total had the version of a lost one, which then replaced it. | A change starts from the latest record of the available shards. |

The checker was wrong twice: it took the use after a change as the bound, although tasks start and yield during one.

**Behavior.** Quota given to a shard that then fails waits for it. After a restore, lost gifts count twice until a round has reached donor and receiver.
A total that any shard has kept survives a restore.
