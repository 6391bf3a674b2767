# A pause restarted a socket's timeout

**Found** by an independent test of the continued calls. A throttled `recv` with `MSG_WAITALL` and a timeout of 1 s lasted for the 24 s in which its peer sent single bytes.

**Cause.** The freezer began a new timeout after each part that it transferred, and after each `ppoll`.

**Fix.** It keeps one deadline for a receive or a TCP send, as Linux does. Other transfers, and each message of a batch, still get a new one.

**Test.** `TestThrottledReceiveTimesOutWhileDataArrives`.
