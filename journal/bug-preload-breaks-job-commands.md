# An image's LD_PRELOAD broke every `umbra job` command

**Found by** an independent test of images. Each command exited with 127, so the documented loop succeeded without its frames.

**Cause.** [The launcher](bug-job-command-in-images.md) ran the binary with the host's loader, which obeyed the image's `LD_PRELOAD`, and could not load a library that was built for the image.

**Fix.** Interpreter lines cannot change the environment, and the loader has no option to ignore it. The launcher is now a static program of about 25 instructions, built like process 1's reaper.
It drops every variable that begins with `LD_`, and runs the loader. The arm64 version is assembled and vetted, but has not run. An image's `/etc/ld.so.preload` still applies.

**Test.** `TestJobCommandRunsInAnImageWithoutLibraries`, whose image now sets such variables.
