# A dead agent's late failure discarded what its successor had saved

**Found by.** The simulation, Restore seed 57, once [other decisions](bug-silent-slowdown.md) had changed its timing.

**How it showed.** A job failed in a gap, and its report stayed in transit. The cell was rolled back, ran the job again under its grant, and saved points. At the contact, the old report arrived between the new agent's registration and its first report. The task restarted without those points.

**Cause.** Reports carry no boot ID, so the planner took the failure for the cell's present word.

**Fix.** Between the registration of a new process and its first report, the failure of a dispatched job is refused. The new process reports that exit itself if its disk has it. A success is still accepted.

**Not chosen.** Refusing it after every registration also delays the reports of a process that has only reconnected. With that, seed 55 ended in a violation of P3, in which all three holders of a result were rolled back.

**Test.** `TestLateFailureOfAReplacedAgentVoidsNoClaim`.

**Cost.** None.
