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

**Fix.** A fork waits up to 2 s for the client's own threads. A TLS context for each process would not do, since OpenSSL also has global locks. A fork while another thread of the caller is in a call remains unsafe, as with any use of TLS.

**Test.** `test_fork_waits_for_the_last_revocation_request`.
