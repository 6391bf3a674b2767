# A window after a maintenance started on a lost cell

**Found by** the simulation, in contention seed 78001858: the ledger refused the planner's transaction with "cell is lost with 3 unfenced jobs".

**Cause.** A window after a maintenance stands while its cell is switched off. `checkStart` used the same condition when the window was due. By the source, a window soon after the maintenance can be due before that drain is lifted.
The ledger refuses a job on a lost cell, so nothing was lost, but it accepts one on an unreachable cell.

**Fix.** A start also requires a connected cell, and otherwise revokes the window. `TestWindowAfterAMaintenanceDoesNotStartOnALostCell` runs the seed. Two directed tests did not reach the trigger.
