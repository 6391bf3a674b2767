# `umbra` did not run in an image without glibc

Found by an independent test of ordinary jobs. In an image like Alpine's, `umbra job checkpoint` printed "not found".

**Cause.** With a C compiler, Go links the agent dynamically. Only process 1 of the engine was given the host's loader.

**Fix.** Every job with an image gets the host's library directory at `/umbra/lib`, and a launcher first on its `PATH`. An image may have no shell, so the
launcher is two nested interpreter lines that end in the loader; see `sandbox/launcher.go`. Mounting the loader at its usual path would change the image, and would
not help one with an older glibc. The binary keeps its path, because saved processes have it mapped.

**Cost.** Such a job can read the host's library directory, as a job without an image can.

**Test.** `TestJobCommandRunsInAnImageWithoutLibraries`, in both modes.
