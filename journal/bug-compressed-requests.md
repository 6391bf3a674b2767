# Compressed requests escaped the memory limit

**Found by.** An independent test of the guards.

**How it showed.** 100 health watches without a token, each with 15 KB of gzip, took a server to 2.3 GiB.

**Cause.** A Connect call was charged for its bytes on the wire.

**Fix.** Each compressed byte is charged as the 1,032 that it can become, up to the largest request, and the codec then corrects the charge to the
real size. Charging only in the codec would be too late, because the library has decompressed the message by then. The cost: an account can have only
about eight compressed requests of over 16 KB in transit at once, and others get `resource_exhausted`.

**Test.** `TestCompressedRequestCountsWithItsDecompressedSize`.
