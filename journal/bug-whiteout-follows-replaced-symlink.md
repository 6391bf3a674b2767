# A whiteout followed a symlink that its layer replaced

Found by an independent test of the fixes of images. Over `app -> opt`, a layer with `app/.wh..wh..opq` and then the directory `app` emptied `/opt`.

One pass removed replaced symlinks and applied whiteouts, in the layer's order, and only a directory counted as a replacement. Now a pass of its own
removes those symlinks first. A layer with whiteouts is read three times, and any other twice. `TestLayersApplyAsTheImageSpecificationDefines` has the cases.
