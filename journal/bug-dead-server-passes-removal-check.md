# A dead server let the last known live one be removed

**Found by** an independent test of the fixes of the clients and of revocation.

**How it showed.** With one of three servers dead, the other two were replaced at once. Cells were unreachable 75 s later.

**Cause.** The check that each node knows a remaining server counted the dead one.

**Fix.** It counts only servers that answer. That can add 1 s to a removal.

**Test.** `TestLastServerThatANodeKnowsIsNotRemoved`.
