# An image with a file below an absolute symlink failed its task

Found by an independent test of jobs, with `var/run -> /run` in a lower layer.

`os.Root` refuses a symlink that is absolute or that passes above its directory. `resolveParent` now resolves those of a layer within the image's root,
for entries, whiteouts and the targets of hard links. Such a path may take 255 lookups. `TestLayersApplyAsTheImageSpecificationDefines` has the cases.
