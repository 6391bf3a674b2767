# What each command and method costs on a large fleet

## Problem

The submit path had been measured, but not the other commands. Any of them could scan something that grows
with the fleet or with its history.

## Method

Two `umbra dev` clusters of three servers and one shard, with their data on tmpfs, so no figure includes a real fsync:

- Small: 16 cells, nearly empty.
- Large: 6,400 cells, filled by `umbra bench --config cluster.json --tenants 30000 --waiting 150000 --rate 5000
  --duration 40s --warmup 1s --job-duration 1s --checked-rate 0 --seed 871`. It then held 366,000 tasks, about 150,000 of
  them live. The Zipf draw reached 22,000 of the tenants.

The 32-core machine had a load average of 130 to 300 from other work. Read the ratios, and the CPU times, which sum
the three servers and include their background work. Request IDs were fresh in every run.

## Before any fix

Commands, in milliseconds of wall time. A median of three runs, or one run where marked. `umbra --help` takes 27 to 67.

| Command | Small | Large |
| --- | --- | --- |
| `task submit`, `plan`, `get`, `explain`, `history`, `cancel`, `approve`, `deny`, `wait`, `watch` | 74-140 | 81-183 |
| `task submit --wait` of a real program | 253 | 267 |
| `task logs`, `outputs` | 126-150 | 136-182 |
| `artifact upload`, `download` of 20 MiB | 1,810, 465 | 1,692, 684 |
| `artifact get`, `list`, `delete` | 65-82 | 89-146 |
| `cell get`, `drain`, `restore`, `list --platform`, `limit set` | 61-87 | 51-65 |
| `cell list` | 77 | 277 |
| `tenant create`, `get`, `set-quota`, `token create`, `list`, `show` | 56-99 | 63-101 |
| `tenant list` | 83 | 364 |
| `cluster status`, `check-restart`, `audit`, `policy`, `pause`, `resume`, `join-token`, and the platform commands | 52-86 | 57-119 |
| Completion of a task ID or a cell | 57-66 | 67-131 |
| `task list --limit 20`, `--tenant` | 60-112 | 92-185 |
| `task list --state moving`, with no match | 114 | **903** |
| `task list --outcome needs_approval`, with no match | 86 | **8,063** |
| `task list --cell`, `--label` (one run; small: 11,000 tasks) | 207-315 | **8,029-9,734** |
| `task list`, `--csv` (one run; small: 11,000 tasks) | 1,284-1,338 | 28,256-31,858 |
| `task list --json` (one run; small: 11,000 tasks) | 1,307 | stopped at 40 s, after 224,000 rows |
| `task submit` of 1,000 and 10,000 (one run) | 119, 959 | 238, 925 |
| The same again, with a relative deadline (one run) | 614, 4,306 | 761, 4,759 |
| `task cancel --label` of 1,000 and 10,000 (one run) | 355, 4,425 | 554, 4,260 |
| `task wait --label` of 1,000 and 10,000 (one run) | 456, 4,466 | 354, 3,755 |
| `task plan` of 1,000 (one run) | 1,371 | 2,485 |
| `backup create`, `verify` (one run) | 533, 308 | 10,645, 5,791 |

Methods on an open connection, in milliseconds, as the median of 21 calls:

| Method | Small | Large |
| --- | --- | --- |
| JSON from Python: `SubmitTask`, `PlanTask`, `GetTask`, `ExplainTask`, `ListDecisions`, `CancelTask`, `ListOutputs` | 1.2-2.6 | 0.9-2.1 |
| JSON: `GetCell`, `DrainCell`, `RestoreCell`, `GetTenant`, `GetCluster`, `GetPolicy`, `GetIdentity`, `GetRestore` | 0.9-2.9 | 0.5-3.1 |
| JSON: first page of `ListTasks`, `ListCells`, `ListUsage`, `ListAuditEntries`, `ListTokens` | 1.4-8.9 | 1.7-12.6 |
| JSON: one page of `ListTasks` with no match | 1.5 | 68 |
| gRPC from the Go client, after the fixes: `Submit`, `GetTask`, `CancelTask`, `Wait` | 1.3-2.7 | 1.6-4.4 |

A call about one record costs the same on both fleets. Two things were far from their work: filtered lists, and Python's bulk calls.

## Lists without a tenant

A list walked the request index, and made up to two point reads and a full decode for each task. It now reads the
live and the finished table in sequence, merged by task id in one snapshot, and decodes only rows that pass a
prefilter on their bytes. The price is the order: such a list comes in order of submission, no longer by tenant.

Server CPU in milliseconds on the large cluster, restarting the servers on the old and the new binary alternately:

| `task list` | Old | Scan, and a byte search | And the status read by its field number |
| --- | --- | --- | --- |
| `--outcome needs_approval` | 7,010, 9,870, 6,880 | 260, 340, 300 | |
| `--cell p3-c1` | 6,200, 9,400, 6,680 | 160, 160, 130 | |
| `--csv`, all rows: the scan's gain alone | 20,660, 21,380, 17,200 | 15,330, 14,270, 11,330 | |
| `--state moving` | 350-1,130 (9 runs) | 780, 690, 700 | 70-100 (6 runs) |

The wrong guess was that a byte search would do for the status. `Task.status` and `Spec.priority` are both field 6, so
the two bytes of "started" occur in nearly every row. The prefilter now skips to the top-level field.

Reading the live table and then the finished one would be simpler, but repeats a task that finishes between two pages.
A secondary index would make these lists independent of the history, at the cost of a write for every change on the
submit path. Neither was built.

After the change, the dashboard's views appear in 33 to 190 ms on the small fleet and 101 to 407 ms on the large one (one run each).

## Python's bulk calls

`submit_many` made one call a task from 16 threads, because Connect serves `SubmitTasks` only over HTTP/2, which
the standard library lacks. `wait_many` read each task with its own call. The first now uses the unary
`SubmitTaskBatch`, and the second `ListTasks` with 1,000 request IDs a page. `umbra task wait` got the same
paged read, which was not timed.

5,000 tasks that are rejected at once, on the small cluster, old and new alternately, in milliseconds:

| | Old | New |
| --- | --- | --- |
| `submit_many`, wall | 6,730, 7,117, 8,010 | 546, 557, 623 |
| `submit_many`, server CPU | 9,400, 11,070, 11,290 | 560, 550, 510 |
| `wait_many`, wall | 6,562, 6,365, 6,470 | 467, 565, 497 |
| `wait_many`, server CPU | 7,480, 8,660, 7,810 | 400, 410, 360 |

On the large cluster the new calls took 536 and 571 ms (one run).

## Left as it is

- A filter is still a scan: under 1 µs a task without a tenant, and point reads through the index with one.
- A full export costs the servers 31 to 42 µs a task, and the command about as much.
- `task cancel` and `task plan` make one call a task, and a repeated file with relative deadlines makes two more.
- Not timed: several shards, the commands that change membership or certificates, and the steps of a restore.
