# An import from a registry failed when a connection closed

**Found by.** An independent test of compatibility.

**How it showed.** A layer's response ended halfway, and the command printed only "unexpected EOF".

**Cause.** The library repeats a request, but not the read of its body.

**Fix.** A transport below the library requests the rest, with a new token, and gives up after three requests that add nothing. The library still verifies the digest of the whole.
Opening the layer again was rejected: it begins at byte 0, so a large layer may never finish. After a redirect the request goes to the same target, and fails if that link has expired.

**Test.** `TestDownloadOfALayerContinuesAfterClosedConnections`.
