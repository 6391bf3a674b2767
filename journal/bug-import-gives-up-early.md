# Imports failed after one silent or closed connection

**Found by.** An independent test of the connectors, on real processes. It followed the fixes for [registries](bug-registry-import-does-not-resume.md) and [S3](bug-s3-import-hangs-on-stall.md).

| How it showed | Cause |
| --- | --- |
| An import from a registry with HTTP/2 failed 242 s after its connection went silent | The timeout reset only a stream, and each resumption used the same connection. |
| It failed at once if the silence preceded a layer's headers | Only bodies were resumed, and the library does not repeat a request after that error. |
| An import from S3 failed if a connection closed just after the headers, or during the listing | Objects had a rule of their own, which allowed no response without a byte, and listings had none. |

**Fix.** `httpstream.Retry` is the one rule: three retries in a row may add nothing. Layers, stalled requests, objects and listings use it. Transfers use only HTTP/1, as those of S3 already did, so a failed request closes its connection.
Pings of HTTP/2 would also have detected the silence, with two more timeouts to keep below the first.

**Cost.** An interrupted listing begins again. Concurrent layers each have a connection. A registry that stays silent fails an import after 4 minutes instead of 1.

**Tests.** `TestNoRequestSharesAConnection`, `TestRequestThatStallsBeforeItsResponseIsRepeated` and `TestArchiveSurvivesConnectionsThatCloseAfterTheHeaders`.
