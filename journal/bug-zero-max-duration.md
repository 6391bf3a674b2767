# A max_duration of 0 meant no limit

**Found by** an independent test of the clients.

**Symptom.** `max-duration: 0s` submitted a program that could overrun until its deadline. Any other value below `duration` was refused, and so was 0 in an update.

**Cause.** The server took a value of 0 for an absent field.

**Fix.** It refuses every `max_duration` that is present and below `duration`.

**Cost.** A client that sent 0 for no limit must omit the field, also when it repeats an earlier submission.

**Test.** A case of `TestToLedgerSpecNamesTheInvalidField`.
