# A deletion that outlasted its key removed a later upload

**Found by.** A review of the limits that [an earlier fix](bug-call-records-are-displaced.md) had left.

**How it showed.** An abandoned attempt of `DeleteArtifact` that arrived after a day, or after 10 minutes at the capacity of the call records, deleted the next upload under that name.

**Cause.** The request had only the name, so nothing but the record of its key tied it to one artifact.

**Fix.** An artifact has a `generation`, the id of its object, and a deletion that names one is refused for any other. Both client libraries read it first. A digest would not do, since the same content may be uploaded again.
If the artifact is absent, the Go client sends a generation that matches nothing, so that a caller who repeats a call with its own key still gets the first outcome.

**Cost.** One read before each deletion.

**What has no fix.** A request with neither a remembered key nor a generation is byte for byte a new deletion. The twins of refused calls and of a leadership transfer [remain as they were](at-most-once.md); they delete no data.

**Tests.** `server.TestDeletionWhoseKeyIsForgottenSparesALaterUpload`, and `test_late_deletion_spares_a_later_upload` in the Python client.
