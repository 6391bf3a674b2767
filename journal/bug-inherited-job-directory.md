# An instance could start in its predecessor's directory

**Found by** reading, in an independent test of checkpoints; it was not reproduced on a cluster.

**Symptom.** After a failed removal of a job's directories, the next instance of a task without a checkpoint would find the old state and staged outputs.

**Cause.** The agent ignores the result of a stop, and emptied the directory before such a start only after a failed move.

**Fix.** Every start without a checkpoint empties it first, and fails if it cannot.

**Tests.** `agent.TestInstanceWithoutCheckpointDoesNotInheritDirectoryOfItsPredecessor`.
