# A reconciliation that costs what its transaction changes

**Problem.** In the mission on 640 cells a transaction took 300 µs of the leader's loop, and half of that was `preemption.ReconcileCell`.
It read all of a cell's tasks, and added each lease and each lender to a copy of the timeline, one at a time.

**Choice.** The ledger already sums the leases. One pass over both sums shows whether everything still fits, and then no record is read.
Otherwise only the leases with the last turns are taken out of the sum and allotted again. On 48 cells, a transaction went from 346 to 98 µs, with identical decisions.
