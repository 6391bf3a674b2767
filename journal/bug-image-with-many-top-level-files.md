# An image with 21,000 top-level files was blamed on cells

**Found by** an independent test of the guards. Each start failed with `EMFILE`, as a fault of its host.

**Cause.** Each top-level entry is a mount, and the sandbox opened them all before it attached any.

**Fix.** It opens the input cache once, and clones the mounts of an image and of the inputs one at a time. The kernel's `fs.mount-max` still bounds their number.

**Test.** `TestSharedMountsMayOutnumberTheDescriptors`.
