# Secrets were in plaintext on the holders of an image

**Found** by a review of the known issues. The secret of a job that only slept was in the packs of both other holders.

**Cause.** An image holds the job's memory, and so its environment.

**Fix.** The image of a job with secrets is encrypted with keys that derive from those secrets. Exactly the cells that may run the job can then read it, and no key has to be stored, rotated or backed up.
Pages are encrypted by their location in a segment, after deduplication, so later images stay incremental. XTS tolerates that two instances write the same location; CTR would not.

The costs are format version 2 for such images, 600,000 rounds of PBKDF2 at each start, and encryption within the pause, which was not measured. A job that started earlier keeps its plaintext images.

**Test.** `TestImageHoldsNoSecretInPlaintext` and `TestEncryptedStoreReusesAndCompactsItsPages`.
