# A save killed its job for using too much memory

**Found** by an independent test of jobs. A job with 120,000 files in `/tmp` used half of its `memory`, and was killed after its first image.

**Cause.** Encoding the engine's objects takes several times their memory. The engine kept that afterwards, and the supervisor charges the engine's growth to the job.

**Fix.** With `07-free-save-memory.patch` the engine returns it before the job continues. The supervisor does not charge growth during a pause, which only a save can cause.
A cgroup's limit is eight times as high during a save or a launch; that part has not run, for lack of a delegated cgroup. The cost is that no reservation holds this memory while the save lasts.

**Test.** `TestSaveTakesNoneOfTheJobsMemory`.
