# A server that was cut off refused the tokens of a new key

**Found by.** An independent test of partitions.

**How it showed.** After `rotate-key begin`, a quarter of the calls with a new token ended with `unauthenticated`, which no client retries.

**Cause.** A server took every unknown key generation for a forgery, although a later one may only show that its directory is old.

**Fix.** For a token that names a later generation, the server reads the directory, and answers `unavailable` if it cannot within 1 s. Anyone can send such a token,
so one read runs at a time, and calls beside it get `unavailable` too.

**Test.** `TestTokenOfALaterKeyIsInvalidOnlyOnAServerThatIsCurrent`.
