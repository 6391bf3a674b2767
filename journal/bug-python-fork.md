# A forked Python client returned another process's task

**Found by** an independent test of the clients.

**How it showed.** In a `multiprocessing.Pool`, `submit` returned an accepted task with another ID, and its own task never existed.

**Cause.** The workers inherited one idle TLS connection, so any of them could decrypt the response.

**Fix.** Connections and the revocation checker, with its lock, belong to a process ID.

**Test.** `test_forked_process_opens_its_own_connection`.

## A child that never returns

**Found by** the same script, which hung once on a busy host.

**Cause.** A call waits for the revocation lists of a majority, so the thread that asks the last server can outlast it. A fork then copied a lock of OpenSSL that this thread held:
the child's stack ended in `X509_STORE_CTX_get_by_subject`, in its first handshake. One run on overloaded cores showed that, with a refresh in every call, no wait for the minority and 12 endpoints. 2,018 forks in four other runs did not, so stress runs cannot confirm the fix.

**First fix.** A fork waited up to 2 s for the client's own threads. A TLS context for each process would not do, since OpenSSL also has global locks.

## A fork during another thread's call

**Found by** a review of the promises: the first fix had excepted this case in the manual.

**How it showed.** While four threads made calls, each on a new connection, 6 of 3,711 children hung in their first call. With kept connections, none of 1,774 did.

| Attempt | Threads that reconnect | A new thread for each call |
| --- | --- | --- |
| A fork excludes handshakes | 0 of 2,294 | 0 of 2,966, by chance |
| Also the sending of a request and the wait for its response, since session tickets arrive then | 0 of 6,188 | 4 of 2,612 |
| Also the exit of any thread that has made a call, in which OpenSSL frees its state | 0 of 1,612 | 0 of 5,660 |

**Fix.** The last row, which replaces the wait for the client's own threads. A fork holds a lock that keeps operations and exits from beginning, and waits for those that are under 2 s old. An older one waits for a silent server, and holds no lock.
The client cannot know of a program's other uses of OpenSSL.

**Cost.** Other threads' calls wait during a fork, and so for up to 2 s if one of them awaits a slow response.

**Tests.** `test_fork_waits_for_the_call_of_another_thread` and `test_fork_waits_for_the_exit_of_a_thread_that_has_called`, which replace that of the first fix.
