# A planned gap aborted the copy of an upload, or discarded its parts

**Found by.** An independent test of [the replacement of an upload's holders](bug-upload-keeps-failed-holder.md), which had caused both before any release.

**How it showed.** A holder's ground link began a planned gap during a slow copy over the crosslink, and the upload failed. A crosslink gap of 15 s made a client send 20 MB again.

**Cause.** The report that a server sends every 5 s retired each holder that was not connected, although the copy needs no ground link. Any report also retired a staging cell without a crosslink, however soon that would return.

**Fix.** A holder on a silent platform stays until its copy fails. In a planned gap of the staging cell's crosslink, reports change nothing if the gap ends within a minute or within the artifact's uplink time,
or if no two other platforms have a crosslink. Outside a planned gap, only a failed copy replaces a staging cell for its crosslink, since a platform counts as isolated for a minute after an outage.

**Cost.** An upload waits for such a gap, and for the timeout of a copy to a platform that has died. The uplink time assumes 8 Mb/s if the ground link has no plan.

**Tests.** `TestUploadKeepsAHolderOutOfContactUntilItsCopyFails` and `TestUploadKeepsItsStagingCellInACrosslinkGapUnlessAnotherIsFaster`.
