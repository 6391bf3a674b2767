# A decoding error returned a secret to its sender

**Found by** an independent test of the guards, with `"secrets": "K=VALUE"`.

**Cause.** The JSON decoder quotes the token that it refuses.

**Fix.** For a request with secrets, the error keeps the position and the kind of mistake, and omits the token.

**Test.** `TestDecodingErrorQuotesNoSecret`.
