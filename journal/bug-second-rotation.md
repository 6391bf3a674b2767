# A second rotation kept the exposed key

**Found by.** An independent test of the operator's tools.

**How it showed.** During an unfinished rotation, `rotate-key begin` and `finish` both succeeded, and the key that had signed before that `begin`
still signed. `rotate-ca trust` did the same.

**Cause.** The first step took every call during a rotation for a retry.

**Fix.** It is refused, and the error says what to do. A real retry is recognized by its idempotency key. Replacing the key at once would have
invalidated the retiring key's tokens without a `finish`.

**Test.** `TestOnlyARetryMayRepeatTheFirstStepOfARotation`.
