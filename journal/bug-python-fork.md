# A forked Python client returned another process's task

**Found by** an independent test of the clients.

**How it showed.** In a `multiprocessing.Pool`, `submit` returned an accepted task with another ID, and its own task never existed.

**Cause.** The workers inherited one idle TLS connection, so any of them could decrypt the response.

**Fix.** Connections and the revocation checker, with its lock, belong to a process ID.

**Test.** `test_forked_process_opens_its_own_connection`.
