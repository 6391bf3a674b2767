# A wait returned an obsolete state, or another tenant's task

**Found by** an independent test of the clients.

**How it showed.** `task wait` reported `FAILED` for a task that had been requeued and had succeeded. An operator's wait for over 100 IDs without a tenant ended while matching tasks were pending.

**Cause.** A wait ignored every revision after a finished one. Above 100 IDs it used a list and a watch, which accept no tenant, and keyed their tasks by ID.

**Fix.** A requeued task is unfinished again. A long wait also reads one task with `GetTask`, which requires a tenant.

**Test.** `TestWaitFollowsARequeuedTask`, `testWaitWithoutTenant`, `test_wait_follows_a_requeued_task`, `test_wait_needs_a_tenant_for_any_number_of_tasks`.
