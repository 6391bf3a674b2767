# An import from S3 stored the first half of an object twice

**Found by.** An independent test of compatibility.

**How it showed.** After a closed connection, the endpoint answered the request for the rest with status 200 and the whole object, as RFC 9110 allows. The import of a prefix succeeded with wrong bytes.

**Cause.** The reader assumed that each response begins at the requested offset, and the library accepts both statuses.

**Fix.** It reads `Content-Range`, skips what precedes its offset, and fails if the response begins later, or has another size or ETag.

**Regression.** The parser refused `bytes 12-22/*`, which the RFC allows too. An unknown size is now not compared.

**Test.** `TestReadChecksTheResponseThatContinuesIt`.
