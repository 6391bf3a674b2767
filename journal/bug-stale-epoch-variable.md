# Two instances had the same UMBRA_EPOCH

**Found** by a review of the known issues. After a move in process mode the variable was still 1, also in new children, so an outside store could not fence the old instance.

**Cause.** The environment is part of the image.

**Fix.** A job that declares process mode has no such variable, and asks `umbra job epoch`. A task that got the mode by default earlier keeps the variable, since its program may require it.

**Test.** `TestRestoredJobHasNoStaleEpochVariable`.
