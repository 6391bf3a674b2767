# The engine gave a thread old floating-point registers

**Found** as a lead of the independent test of other systems' bug reports: once, a throttled job lost its rounding mode and succeeded. About 180 further moves had not repeated it.
Reading the engine's signal handler gave the interleaving. A program that counts in both kinds of register under stop signals then had a wrong sum in 5 of 5 runs, without any move.

**Cause.** gVisor runs a job's threads on a pool of host threads, and skips loading the floating-point registers if a thread returns to the host thread that had it last.
A host thread also counted as the last if it had only handed an interrupted thread back. It then resumed that thread with the registers of an earlier run. Every pause is such an interruption.

**Fix.** `deploy/runsc-patches/12-floating-point-state.patch` forces the load after such a return. It costs one load of the registers. Only amd64 was examined.

**Test.** `TestEngineKeepsTheFloatingPointRegistersOfAnInterruptedThread`.
