# A late registration rejected a task whose result the cell still had

**Found by** the simulation, in restore seed 103000077 at ab2970b5. The restore had no part in it.

**How it showed.** A job succeeded in a gap. Its cell started on an earlier image of its disk, and then on the present one. At the contact the task was rejected, 1 ms before the cell offered the result.

**Cause.** The registration of the first process arrived first, without the instance. A restart that keeps its reservation leaves no fence record, so the rejection that replaced it awaited nothing.

**Fix.** Such a rejection has a fence like any other. It becomes a collecting instance until the cell has answered.

**Test.** `planner.TestRejectionAfterARestartAwaitsTheAnswerOfTheCell`.

**Cost.** A task that an agent's restart leaves without time is rejected one round trip later.
