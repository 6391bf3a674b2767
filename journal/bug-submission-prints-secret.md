# A submission printed its secrets

**Found by** an independent test of the clients.

**How it showed.** `task submit --json` and Python's `submit_many` returned the values of secrets, and the original deadline of an updated task.

**Cause.** A batch's results omit the spec, and the clients inserted that of the request.

**Fix.** They insert a redacted copy, and read a task that has had a later decision, at one call each.

**Test.** `testPrintedSpec`, `test_batch_returns_no_secret`, `test_repeated_batch_returns_the_updated_spec`.
