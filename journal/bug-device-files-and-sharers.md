# Ordinary device files were refused, and a sharer ended a suspended job

**Found by** independent tests of cells and of device files.

| Name | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| `shared-device-node-is-refused` | The agent refused two devices that both list `/dev/kfd`. | The check against two names for one device refused any shared node. | Each device needs one node of its own. | `TestDevicesMayShareAControlNode` |
| `device-library-has-wrong-class` | Jobs failed with "wrong ELF class". | Libraries are mounted by base name, so the 32-bit build replaced the other. | 32-bit libraries, which no job can run, are omitted. | `TestLibraryOf32BitsHidesNoneOf64Bits` |
| `shared-device-ends-suspended-job` | A job that had long been suspended was ended when its sharer was. | Each job timed the 2 s of draining from its own suspension. | They count from the last suspension or exit on the device. | `TestSharedDeviceIsMeasuredOnlyOnceItsLastJobHasDrained` |

**Cost.** None was found.
