# A transaction that costs what it changes

**Problem.** In the mission on 640 cells a transaction took 300 µs of the leader's loop, where a follower applies it in 47. Half of that was
`ReconcileCell`. It read all 66 tasks of a cell, and added each lease and each lender to a copy of the timeline, one at a time.
The aim was 90 µs and a loop that is 30% busy. **It was missed:** see the last section.

## Method

All figures are from a shared guest of 32 cores, on which one binary's time varied by 40% between minutes. So each pair ran at the same time, and rows do not chain.

- **Small:** `scenario evaluate` on four hours of the mission on 48 cells, with times divided by 15 and links 100 times as fast. Its profile resembled the real leader's: the reconciliation had 55% in both.
- **Large:** the evaluator on 640 cells takes over ten minutes, most of it outside the planner. So we recorded its state at 240 s and the next 50 s of the planner's calls,
  and replayed those, with the encoding and compaction of a leader. Both versions shared each of four cores. A hash of all transactions shows that a change alters no decision.
  A replay is void once decisions differ, and any change of the cost count causes that. A second recording, at 480 s, diverged even without a change, for a reason that we did not find.

Counts of 120,000 reconciliations decided the design. 66% revised nothing. 23% were an overrun's request for a longer lease, of which one in twenty led to a commit. 14% were the search's question for victims,
which needs no power at all unless a job must save. A cell had 30 leases, 4 windows and 165 steps, and hardly ever a short footprint.

## Options

| Option | Result |
| --- | --- |
| Skip the reconciliation for a checkpoint | [Withdrawn earlier](mission-losses.md). It covers 13% of the calls. |
| Reconcile a cell once a batch | Not built. The ledger requires each transaction to fit, so only those that change nothing could wait. A cell has five transactions a second, so a batch rarely has two. |
| Prepare cells on other cores | Not built. Most calls come from a search that needs the answer at once, and what remains of a call takes about as long as waking a goroutine. |
| Prove from the two sums that everything fits; otherwise allot only the last leases | Chosen |

The ledger already sums the reservations and the leases. Loads of leases are not negative, so if the total fits, each lease fits at its turn. If it does not, leases
leave the sum from the last turn backward until it does, and only those are allotted again. The result is that of the exhaustive computation, which
the simulation and the planner's tests check at each call (`preemption.VerifiesShortcuts`). 2,400 further seeds showed no difference.

## Each change

| Change | Decisions | Before | After |
| --- | --- | --- | --- |
| The proof, and only the last leases. Small, three fresh seeds, µs a transaction | Identical if reads cost nothing | 349, 314, 280 | 122, 122, 103 |
| The same: goodput | | 0.710, 0.740, 0.767 | 0.714, 0.735, 0.765 |
| Summaries of the leases in the cell; no addition for an unchanged profile; the lease layer drops its past; cached limits. Large, µs, with the larger cache below | Identical | 141, 147, 153, 171 | 120, 130, 134, 141 |
| A reconciliation counts its steps as cost; no second renewal in a visit | Differ | Not isolated; see below | |
| No reading of a whole cell for a lag report, a device table or a silent cell | Differ by cost | 5 of 84 µs in a profile | Not measured by itself |
| Settings by hash; profiles decoded without reflection; no copy of an unchanged borrower. Large, µs | Identical | 167, 175, 178, 161 | 159, 171, 172, 156 |
| One transaction for a cell's borrowers, and one sum for a fill. Small, one seed: seconds; transactions a task; goodput | Differ | 23.5; 7.23; 0.777 | 20.8; 6.95; 0.777 |

`BenchmarkCore`, which has no leases, took 15.7 and 17.0 µs a task before, and 15.6 and 17.3 after all but the last change.

**The planner spent the first gain.** It measures its load in records read. Without those reads a leader of 640 cells counted as idle at 40% of a core, and began its optional searches.
On 48 cells those take a tenth more time, for a goodput of 0.730 and 0.738 against 0.751 and 0.739 without. Any change of the order of events moves that figure by 0.01.
Two steps of a cell's timelines now cost one unit, which by our estimate restores the earlier count.

## Tried and removed

| Change | Result |
| --- | --- |
| 262,144 decoded tasks in the cache, since the mission has 120,000 live ones | **Wrong guess.** A first run gained 12%, on other cores than its control. Side by side it gained 1.5%, and 1% with huge pages: a decoded record that is cold costs as much as decoding it. |
| No visit after a transaction that changes no load | Not built after counting. Such visits are a quarter of all, but 2% of the time, and one in 45 finds something. |
| `sync.Pool` for the buffers | A deterministic package may not import it. The `Reconciler` keeps them. |

## What stands in the way

With huge pages, the large replay took 84 µs a transaction before the policy changes of the same day, at 3,700 transactions a second. Those changes
lowered the transactions a task by an eighth and added searches, so the small runs ended at 140, 121 and 112 µs, or 35% of the earlier time a task.

A real leader took 200 µs and was 61% busy, in five profiles of a run with the first three changes, on a host that lost 24% to steal and ran 640 agents. Its loop was:

| Part | Share |
| --- | --- |
| Visits of cells: fills 17%, and the rest gaps, speed-ups and renewals, with their commits | 39% |
| Reports | 21% |
| Retries of waiting tasks | 10% |
| Submissions | 8% |
| Other parts of ticks | 7% |
| Encoding, proposing, publishing and reads | 15% |
| Within the first five: the reconciliation; `Apply` and the planner's indexes | 11%; 16% |

No function has over 5% by itself, and most of each is first touches of cold memory. Over half of the loop is ticks, whose searches mostly fail, so the next
third must come from fewer searches or from deciding for disjoint cells in parallel. The first is a question of goodput, and the second is what shards do.
In the replay, 99% of the ticks took under 1.6 ms and the longest 9 ms, so single ticks do not explain a p99 above 25 ms.
