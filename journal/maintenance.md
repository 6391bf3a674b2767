# Maintenance windows, retired cells and work at risk

**Problem.** An operator could only drain a cell at once, could not remove one dead cell, and could not see a power cut.

## A window is a limit and a drain

A window first looked like one more step of zero power, which the timeline already plans around. But the planner then suspends a job
across the window, and a suspended job does not survive a switch-off. A timed drain alone would have let the planner promise
windows that it then breaks. So a window is both: zero power from its booking on, and a drain that begins ahead of it by three times
the wire time of the cell's reserved storage. Neither alternative was built by itself.

## A retired cell needs a tombstone

Hardware publishes a whole platform, so the next publication created a deleted cell again. A setting now blocks that. An agent's
registration still creates the cell, which is how a replacement under the same name returns.

## Work at risk is read, not maintained

A job's unsaved work grows with time and without a transaction, so a running total for each cell would need every profile. The
dashboard and the metrics instead ask for it with `include_jobs`, and a page of that list ends after 2,000 tasks, which bounds how long it
holds the shard's loop. Other lists of cells read no task.
