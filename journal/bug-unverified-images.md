# A job ran in a damaged or a wrong image

**Found by** independent tests of jobs, guards, clients and other projects' bug reports. Each task succeeded with wrong files, or failed on a valid archive.

| It showed with | Cause | Fix |
| --- | --- | --- |
| Hard links, absolute names, a whiteout beside its replacement, repeated entries, files below a symlink | The library flattened the layers from the top. | `applyLayers` applies them from the lowest. |
| A `.tar.gz` file with a wrong CRC | Reading stopped at the tar's end marker. | It reads to the end. |
| A damaged layer, or layers in another order than `diff_ids` | The library's readers verify no digest. | Each manifest, configuration and layer is compared with its descriptor, and each layer with its `diff_id`. |
| An archive with two tags | The first image ran. | Two distinct images for the cell's platform fail the task. |

**A failed attempt** applied each layer in one pass, and remembered its names so that a late whiteout spared them. An independent test of the fix found that this wrote through a symlink
that the layer removes, kept a file below a FIFO, and held every extended header in memory. It also refused 1 to 9 bytes of padding after a gzip member. Whiteouts now have a pass of their own.

**Cost.** A cell decompresses and hashes each layer twice. An archive of Docker 25.0.0 with misordered layers fails, and must be saved again.

**Tests.** In `agent/inputs`: `TestLayersApplyAsTheImageSpecificationDefines`, `TestLaterEntryOfAnArchiveReplacesAnEarlierOne`, `TestCompressedArchiveIsVerifiedByItsChecksum` and `TestDamagedOrAmbiguousImageIsRefused`.
