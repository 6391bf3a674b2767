# A restart revived a token that was revoked on a full disk

**Found by.** An independent test of the whole system.

**How it showed.** A token was revoked while one server's disk was full. Long after space had returned, that server restarted and accepted the token
for half a second.

**Cause.** A failed save of the directory was never repeated.

**Fix.** The server repeats the save every 0.5 s. One that restarts before any save has succeeded is like one that was cut off: it learns of the
revocation from shard 0 or a peer.

An agent had the opposite mistake: it applied no revocation that it could not save. It now applies them first, and saves them at its next check.

**Test.** `TestRevocationIsSavedOnceTheDiskAcceptsIt` and `TestRevocationTakesEffectOnANodeThatCannotSaveIt`.
