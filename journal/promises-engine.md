# Promises about moves of programs and their power

- **A move loses no state, but an undeclared program starts again.** The condition stays. Memory moves only under the engine, which [cannot be a default](bug-engine-changes-results.md),
  and files alone give a wrong result unless the program is crash-safe. The guarantees say so, and the README's opening now speaks of saved state.
- **A job that 0.1.0 saved at an arbitrary instant may repeat what it appends.** No fix exists. A crash-safe program and one that appends blindly leave the same checkpoint and spec fields.
  The first must resume, or an acknowledged checkpoint is lost, and the second must start again.
- **Every cell stays inside its limits, but saves are not metered.** Open. Moves that wait for power [were tried](bug-saves-exceed-power.md), and leave jobs on a cell that has none.
- **Every cell stays inside its limits, but only the adapter bounds unrequested bytes.** The condition stays. The first message of a peer is never requested, so [only the port can hold it back](transfer-heat.md#flow-control).
  The simulator cannot meter direct transfers, which bypass it; that is an option for runs across machines. The 5 s in which draw may follow an earlier limit are in the requirements.
- **Safety loads always keep their share, but jobs draw for up to 4 s after the last reading.** The condition stays. An agent cannot follow a cut of which it has not heard, and P2 allows 5 s.
- **Jobs are told to fence outside stores with a variable that went stale in process mode.** Already resolved: that mode has no such variable, and the manual names `umbra job epoch`.
