# A rate in bytes was read as bits

**Found by.** An independent test of compatibility.

**How it showed.** `100MBps` in a file of contacts gave a plan of 100 Mb/s.

**Cause.** An unknown unit is looked up again in lower case, which turns a byte into a bit.

**Fix.** A capital `B` multiplies the rate by 8. `MBPS` and `KB/S`, whose case says nothing, are refused.

**Test.** `TestRateInBytesIsNotReadAsBits`.
