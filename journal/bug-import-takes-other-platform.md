# An import took the image of another architecture

**Found by.** An independent test of the clients and connectors.

**How it showed.** From an index whose entries omit the optional `platform`, it stored the arm64 image although there was an amd64 one. It also refused an index with only an arm64 image and its attestation.

**Cause.** The library's fallback takes the first entry without a platform, and the check afterwards omitted the default architecture.

**Fix.** `selectImage` lists every Linux image itself, reads a missing platform from the image's configuration, and checks the chosen image against its entry.

**Test.** `TestImageOfAnIndexIsSelectedByItsOwnPlatform`.
