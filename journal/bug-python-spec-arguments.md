# A Python spec did not keep its arguments

**Found by** an independent test of the clients.

**How it showed.** Specs built in a loop from one dict all ran with its last value. A generator as `depends_on` gave no dependency. A spec from `dataclasses.replace` counted its times from the creation of its template.

**Cause.** `TaskSpec` kept references, its validation consumed iterators, and `replace` copied the creation time.

**Fix.** A spec copies each sequence and mapping, and its creation time is no argument. So two calls of `replace` give two specs, and only the same object is a retry. `wait_many` reads its IDs once.

**Test.** `SpecTest`.
