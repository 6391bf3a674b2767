# Indexes for filtered lists, and totals without reading jobs

**Problem.** Among 6 million tasks, the first page of failed tasks or of a recent label took 4 to 5 s, and the largest tenant's failed tasks 19.5 s.
With 384,000 jobs, `/metrics` took 8 s and the page's summary 6 s, because both decoded every job.

## Lists

A list has two orders: by submission, and for one tenant by request ID. Each indexed property therefore has two keys, and a list intersects their ranges.
The keys only propose candidates, which the filter then checks, so a page token is the same with and without the index.

| Option | Result |
| --- | --- |
| One row for each property and write, with a list of ids | Not built. Tasks finish in another order than either list has, so each page would read and sort all matches. |
| A key for each unfinished task, from its creation | `BenchmarkStore` went from 11.0 to 21.0 µs a task, and from 380 to 873 written bytes. |
| That key only once a task has its row, after 8 s; a list also scans the younger ones (chosen) | 11.3 µs and 387 bytes, against 11.3 and 386 without any index. That load has no labels and no failures, each of which costs two keys. |
| Index the tasks of an earlier release at the first start | Not built. It would delay that start by a read of the whole history. Lists scan as before until those tasks have expired. |

`BenchmarkFilteredPage` has 6 million tasks. The slowest of nine filters took 20 ms for its first 100 matches, in the store alone, on a busy host.
The difference between pending and started tasks is not indexed.

A cell has no key either, since each start and move would rewrite it. Listing the running tasks of one cell among 400,000 then took 1.2 to 4.7 s, and the page's cell panel makes that call.
The ledger already has each cell's unfinished tasks in memory, so the shard now hands them to the store as the candidates. That costs no write. A cell's finished tasks still need a scan.

## Totals

Slowed jobs and the work at risk change with time, without a commit. Each cell keeps a sample of each job, which is exact until the job's power next changes.

| Option | Result |
| --- | --- |
| Cache each cell's totals until it changes | Not built. With recovery points, most cells change between two scrapes. |
| A sample of every job | `BenchmarkCore`, whose jobs take 2 s, lost 4% and 8% in two paired runs. |
| A sample of each job of a minute or more (chosen) | Shorter jobs are read as before. A sample takes 56 bytes. |
