# An image lost a file behind a symlink that its layer removed

**Found by** an independent test of images. Over `app -> opt`, a layer with `.wh.app` and `app/current` deleted `opt/current`, and the job succeeded.
A file below a dangling symlink failed its task.

**Cause.** Replaced symlinks were removed in the layer's order, and before its whiteouts. A dangling symlink was taken for a missing directory.

**Fix.** A layer's removals of both kinds are collected, and applied in order of depth. Their paths may have 128 MiB. The target of a dangling symlink is created.

**Test.** `TestLayersApplyAsTheImageSpecificationDefines`.
