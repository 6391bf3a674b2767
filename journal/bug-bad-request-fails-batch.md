# One undecodable request failed its neighbors

**Found by** an independent test of the clients.

**How it showed.** A Latin-1 label gave valid requests a final error, although most of their tasks were created.

**Cause.** The message of the whole batch or stream was refused.

**Fix.** Go encodes each request once more, before it joins a batch. Python halves a refused batch until the request is alone, which needs no copy of the server's type checks.

**Test.** `TestUnencodableRequestFailsAlone`, `test_undecodable_request_fails_alone`.
