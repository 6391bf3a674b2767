# Idle connections blocked the job socket

Found by an independent test of ordinary jobs. A pool of 40 threads, each with a keep-alive connection, staged 192 of 200 outputs and hung.

**Cause.** The socket serves 32 connections, to bound the agent's memory, and never closed an idle one.

**Fix.** It serves 64, and answers with `Connection: close` while more than 32 are open. So at most 32 can idle after a response, and the others take turns.
Closing an idle connection instead would race with its client's next request, which `http.client` does not repeat. An idle timeout has the same race, and also runs during a pause.

**Cost.** A large pool reconnects for each request. A job that holds 64 connections without ever finishing a request on them still blocks itself.

**Test.** `TestIdleConnectionsDoNotBlockTheSocket`.
