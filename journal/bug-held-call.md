# A revoked token completed a call that it had opened earlier

**Found by.** An independent test of the guards.

**How it showed.** A caller sent the headers of `CreateToken` and withheld the body. After its token was revoked it sent the body, and got an operator
token.

**Cause.** A unary call is authorized before its request is read, so that a refused caller costs no decoding. Nothing checked the caller again.

**Fix.** The gateway checks the credentials once more between decoding and the handler, for every protocol, as streams already did. That also covers
expiry, nodes, and the wait for admission. It costs one map lookup a call.

**Test.** `TestRequestThatArrivesAfterItsTokensRevocationIsRefused`.
