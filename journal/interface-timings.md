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

## Second pass: an idle machine, several shards, and bulk administration

Three servers on 16 cores with nothing else, and data on tmpfs. Small has 16 cells. Large has 6,400 cells, filled by `umbra bench
--tenants 30000 --waiting 100000 --rate 10000 --duration 15s --warmup 1s --job-duration 1s --checked-rate 0 --seed 1877`, and
then 100,000 rejected tasks of one tenant with random IDs: 360,000 tasks of 20,000 tenants, and 376,000 by the export. Times are in
milliseconds. A command is the median of three runs, and a bulk command one run. Each column is one cluster, so "before"
and "after" were not alternated, and other parts of the server changed between them. `umbra --help` takes 23.

| Command | Small | Large, before | Large | Large, 4 shards |
| --- | --- | --- | --- | --- |
| One task, cell, artifact, tenant or token: `submit`, `plan`, `get`, `explain`, `cancel`, `drain`, `create` and so on | 31-40 | 38-45 | 33-43 | 32-51 |
| `cluster` commands, with `transfer-leadership` and the first steps of both rotations | 32-55 | 36-78 | 34-90 | 37-69 |
| `cluster set-replicas`, `add-shard` | 243, 1,060 | 273, 1,163 | 281, 1,185 | 264, 1,117 |
| `task submit --wait` of a real program | 86 | 110 | 95 | 106 |
| `artifact upload`, `download` of 20 MiB | 399, 119 | 505, 141 | 451, 119 | 451, 132 |
| `cell list`, `tenant list` | 31, 32 | 134, 216 | 105, 133 | 159, 429 |
| `task list` with a filter that matches few, of all tenants | 33-38 | 82-182 | 80-192 | 89-223 |
| The same for the tenant with 100,000 tasks | 33-37 | **356-1,252** | 97-301 | 117-263 |
| Completion of that tenant's task ID | 35 | **2,040, its timeout** | 37 | 48 |
| `task plan` of 1,000 | 251 | **2,006** | 205 | 242 |
| `task submit` of 10,000, and again | 637, 1,683 | 668, 1,265 | 595, 1,381 | 667, 1,680 |
| `task cancel`, `task wait` of 10,000 by label | 1,134, 751 | 2,605, 1,739 | 1,589, 1,112 | 1,535, 1,087 |
| `task list --csv`, `--json` of everything (small: 16,000) | 326, 659 | **14,842, 22,950** | 6,096, 15,432 | 7,691, 16,048 |
| Revoking about 2,900 tokens | | **15,142** | 101 | 115 |
| `backup create`, `verify` | 189, 116 | 6,418, 3,274 | 5,783, 3,131 | 6,915, 3,652 |
| A JSON call about one record, as the median of 11 | 0.4-2.9 | 0.4-3.1 | 0.5-3.3 | 0.9-6.8 |
| `/metrics`, the dashboard's fleet summary | 2.5, 1.7 | 20, 37 | 20, 33 | 10, 51 |

Each bold row had its own cause, so each fix's gain is that row's.

- **A tenant's filtered list** made two point reads and a decode for each task. It now takes the request index in chunks,
  visits a chunk's rows in order of task id, and decodes only those that pass the prefilter. An index by state or label would
  have added a write to every change on the submit path, and was again not built.
- **Completion** listed the tenant's history. A filter can now name a prefix of the ID, which is a range of the index.
- **`task plan`** made its calls one at a time.
- **An export** waited for each page before it formatted it, and ran a regular expression on every field, which a profile
  put at 29% of the command. The two were not timed apart.
- **A revocation** rewrites the directory, so n of them cost n squared: 63 ms of server CPU each, on the way to 2,810. One call now
  takes 10,000 IDs. Keeping revocations out of the directory would remove the cost, but the directory is what reaches
  a server that has no quorum.

Two more grew faster than their work, and were found by reading.

- **Inputs.** A submission pinned each of its artifacts with a commit of its own, one after another. A batch now pins each artifact
  once. 5,000 tasks with one input took 2,208 ms before and 461 after, on a contended machine (one run each).
- **Idle watchers.** Each one woke every 5 ms and scanned the change feed, so their cost was watchers times commits. One
  goroutine now scans it, and wakes the watchers of the changed task or tenant.

With 3,000 idle watchers of as many tenants, at 400 requests/s on 16 cells, alternating the two builds:

| | Before | After | No watchers (one run of each build) |
| --- | --- | --- | --- |
| p99 of a submission, ms | 8.1, 11.3, 11.8 | 2.1, 2.5, 3.5 | 2.3, 2.3 |
| Cores of the three servers | 5.2, 5.2, 4.9 | 2.5, 2.6, 2.7 | 2.0, 1.9 |

On a contended machine the same watchers had raised p99 from 9 to 148 ms.

## Left as it is

- A filter is still a scan: about 0.4 µs a task without a tenant, and 2.6 µs with one.
- `task cancel` makes one call a task, and a repeated file with relative deadlines makes two more.
- A watch without a tenant still scans the feed by itself.
- Not timed: the steps of a restore, and anything with a real fsync.
