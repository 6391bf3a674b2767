# A maintenance drain revoked windows outside the maintenance

**Found by** a review of the [fix of the drain's lead](bug-maintenance-drain-lead.md).

**Symptom.** A task that was accepted for a start after a maintenance lost its window when the drain began. So did one whose start the drain's lead had reached only after its reservation.

**Cause.** The visit, the evacuation and the fence of a cell each revoked all of its windows, whatever had taken it out of service.

**Fix.** All three, and the start of a window, ask `lifecycle.KeepsWindow`. A window stands if the maintenance drain is the only obstacle. One after the maintenance also stands while the cell is switched off.

**Cost.** A window is revoked only at the end of the maintenance if its cell has not returned. A job may start during the drain, and is then evacuated like the others.

**Tests.** `internal/planner/maintenance_window_test.go`.
