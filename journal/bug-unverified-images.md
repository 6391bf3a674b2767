# A job ran in a damaged or a wrong image

**Found by** independent tests of jobs, guards, clients and other projects' bug reports. Each task succeeded with wrong files, or failed on a valid archive.

| It showed with | Cause | Fix |
| --- | --- | --- |
| Hard links, absolute names, a whiteout beside its replacement, repeated entries, files below a symlink | The library flattened the layers from the top. | `applyLayers` applies them from the lowest. |
| A `.tar.gz` file with a wrong CRC | Reading stopped at the tar's end marker. | `verifyRemainder` reads to the end. |
| A damaged layer, or layers in another order than `diff_ids` | The library's readers verify no digest. | Each manifest, configuration and layer is compared with its descriptor, and each layer with its `diff_id`. |
| An archive with two tags | The first image ran. | Two distinct images for the cell's platform fail the task. |

**Cost.** Each layer is hashed twice, once for each cell that unpacks it. An archive of Docker 25.0.0 with misordered layers fails, and must be saved again.

**Tests.** In `agent/inputs`: `TestLayersApplyAsTheImageSpecificationDefines`, `TestLaterEntryOfAnArchiveReplacesAnEarlierOne`, `TestCompressedArchiveIsVerifiedByItsChecksum` and `TestDamagedOrAmbiguousImageIsRefused`.
