# An overrun escapes the device and energy quotas

**Found by** a reader of the manual. It is **still open**, and no fix was built.

**How it showed.** Under `--devices 1`, three jobs that each declared 2 s ran at once on three platforms, each with a device.

**Cause.** A lease holds no quota. Only its power is counted, so that a reservation can take it back.

| Option | Why it was not built |
| --- | --- |
| A lease holds its devices' quota | One endless overrun would block its tenant's tasks until its deadline, critical ones included. A lease must yield. |
| A reservation ends a lease for the device quota, as for the power quota | A suspended job keeps its devices, so this needs an eviction with a save on another cell, and on another shard. That is the right fix, and a new mechanism. |

**Test.** `TestOverrunCountsAgainstTheDeviceQuota` is expected to fail.
