# Three messages named a false cause

**Found by.** A tester who followed the manual as a tenant.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| An upload in a gap was refused for lack of "free storage". | One message served both ways in which holders can lack. | The refusal checks whether the connected cells would suffice. | `TestRefusedUploadNamesContactOrStorage` |
| A task of 1,750 W was rejected with "1700 W available" on cells of 1,800 W. | Heat shares its unit with power, and memory with storage, and the reason names neither. | The message names those resources unless the reason does. | `TestRejectionForHeatNamesHeat` |
| `umbra task wait` began with "0 of 3 tasks finished", although two had. | It printed after the first task that it had read. | It prints once it has read all. | `TestClientCommandsOnACluster` |

**Cost.** A refused upload reads the shard's cells.
