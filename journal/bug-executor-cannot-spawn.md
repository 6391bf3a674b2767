# A call of the executor hung in a process pool, or raised another exception

**Found by.** An independent test of clients and connectors, as a lead.

**How it showed.** A function that used a pool with the start method `spawn` never finished. An exception whose constructor takes other arguments than its `args` arrived as a `TypeError`.

**Cause.** Only the job's first process could find the modules that were sent along, so the pool replaced its failing workers for good. The exception was pickled in the job, and failed to load in the client.

**Fix.** The modules have links in `sys.path`, which a spawned process inherits, and the main module is known by its file. The job checks that an exception loads, and otherwise sends a `RuntimeError` that quotes it.

**Test.** `test_call_spawns_processes_and_raises_any_exception`.
