# A pause of the engine gave a signal to the wrong thread

**Found** by an independent test of the engine. Up to one alarm in seven did not end the sleep of a throttled Python job with idle threads. One signal also shortened the writes of several other threads.

**Cause.** gVisor chose no interrupted thread for a signal, and a pause interrupts them all. Afterwards each thread that saw the signal ended its call, and the first one took it.

**Fix.** With `13-signal-receiver.patch`, a pending signal of a process has one receiver: the thread to which it was sent, or else the first that neither blocks it nor is stopped.
Other threads leave it queued, and interrupt the receiver. Images are unchanged, so after a restore the receiver is the first such thread.

**Test.** `TestSignalDuringAPauseOfTheEngineInterruptsOnlyTheMainThread`.
