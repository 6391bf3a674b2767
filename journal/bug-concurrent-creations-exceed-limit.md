# Concurrent creations exceeded the limits on schedules and webhooks

**Found by.** An independent test of clients and connectors, as a lead.

**How it showed.** 24 concurrent calls gave a tenant 24 webhooks, against a limit of 8.

**Cause.** Each call counted the records, and then wrote a key of its own, so none conflicted.

**Fix.** A creation also writes one setting of its tenant, which it reads before it counts.

**Test.** `TestConcurrentCreationsKeepTheLimitOfWebhooks`.

**Cost.** A tenant's concurrent creations commit one after another.
