# A webhook ignored `Retry-After`

**Found by.** An independent test of compatibility.

**How it showed.** A receiver that answered 429 with `Retry-After: 20` got six more requests within those 20 s, for each of up to 16 events.

**Cause.** No header of a response was read.

**Fix.** The header, in seconds or as a date, postpones every request of the webhook, for all shards. It is stored with the error, so the next leader waits too. An hour bounds it, so that one wrong response cannot stop a webhook for good.

**Test.** `TestEveryDeliveryWaitsForRetryAfter`.
