# After a failover, each idle webhook scanned the change feed

**Found by.** An independent test of limits.

**How it showed.** With 3,000 idle webhooks and 40,000 tasks of another tenant, the new leader used every core and over 7 GB, and delivered no event for 45 s.

**Cause.** An idle webhook saves its position every 10 minutes, so a new leader resumes it that far back. `watchIndex` serves only watchers at the present, so each decoded the whole feed since then. Scans were bounded for each tenant, but not for the server. Watches that resume from old cursors cost the same.

**Fix.** `feedIndex` notes, once for all watchers, the hashes of the tenant and the request ID of each record in the part of the feed that is only on disk. A watcher then decodes only its own log entries. At most four reads of a replica decode at once, which also bounds the memory of watches without a tenant. In the same case the event now arrives after 0.2 s, and the server grows from 411 to 524 MB.

**Not chosen.** Saving idle positions more often costs a commit for each webhook and interval, and does nothing for watches. A set of tenants for each part of the feed would let any active tenant's filter decode every part.

**Test.** `TestWatchersThatAreFarBehindShareOneScanOfTheFeed`.
