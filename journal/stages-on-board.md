# Pipeline stages out of contact

A stage whose dependency ended in a gap waited for contact, so a chain of short stages took one orbit each.

## How the ledger knows that a stage read its committed inputs

| Option | Verdict |
| --- | --- |
| The stage reports the digests of its inputs, and the ledger compares them | Not built. Every report would carry them, and the ledger would need the producers' results first anyway. |
| The dispatch names each producer's epoch | Chosen. An epoch has one execution and so one result. The stage commits nothing until each producer has succeeded under that epoch, and any other end recalls it. |

## How the stage gets its epoch

| Option | Verdict |
| --- | --- |
| A grant, which the cell claims as after a reset | Not built. The ledger would see a waiting task, reserve nothing for it, and reject it when its latest start passed in the gap. |
| An ordinary dispatch of the blocked task | Chosen. It has a reservation, and its deadline counts by its exit time. |

## One cell

The producers must share the stage's cell, which reads their results from its own store. Another cell of the platform would need to learn of an exit without the servers.
A fan-in over several cells therefore still waits for contact.

The simulation's fault "pipeline in a gap" and `TestStagesFollowEachOtherOutOfContact` cover it. The mutation `stage-producer-epoch` removes the check of the epoch.
