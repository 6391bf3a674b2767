# Cells that differ, and their devices

**Problem.** In a trial by a tenant, 6 of 12 equal tasks failed because half the cells had no network, an arm64 image was accepted for amd64 cells,
and no task could ask for a GPU. The options below were compared by reasoning; only the chosen ones were built, and none was timed.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who picks a job's devices | The planner, as a mask in the task, which `Apply` rechecks | The agent, under a sum in the ledger: two halves of one tenant can end up on two devices, and the next whole device then does not exist. One shared device for each tenant and cell avoids that, but idles the others when all jobs are fractions. |
| How a search finds rare cells | A cached list of cells for each distinct constraint | The indexes by free load sample a few cells, and would mostly miss 1 in 320. A pool for each class of cell makes every task with an image search many pools. |
| Where such tasks wait | Queues of their own for each constraint | The fleet's queues: a fill gives up after a few misses, so GPU waiters would hide every CPU task behind them. |
| The power of a fraction | The whole device's | A proportional part: nothing holds a job to it, so real draw could exceed the limit. The price is reserved power that two sharing jobs cannot both use. |
| Work queued on a device at a cut | Measure after 2 s, and end the job unless the device is idle | Always ending the job loses its work at each eclipse. Lowering the device's power limit changes an operator's setting. |
| CDI mounts | Libraries by their SONAME in one directory of the sandbox | The paths and hooks of the spec: system directories are read-only mounts, and hooks are programs that expect an OCI runtime. |

A wrong guess: the configuration of an image was first recognized by its `rootfs.type`, which an image can lack. Its `os` and `architecture` now identify it.

A review found that a suspended job's device was measured only until it was first idle, that another job got its power while it drained, and that ending such a job counted
against the cell. It is now measured throughout, and its power is withheld for 4 s.

No GPU was available. `bench/accelerator` has run only with a mock meter and a shell script in place of PyTorch, so its Python job is untested, and so is CUDA inside the sandbox.

The 2 s are derived from the 5 s of a cut, and not from a real device. The fluid plan counts only power, so a waitlisted task's estimate ignores devices.
