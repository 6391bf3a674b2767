# An upload reported another file as its own

**Found by** an independent test of the clients.

**How it showed.** An upload was paused while its name was deleted and reused. It then printed `COMPLETE`.

**Cause.** A part names only the artifact, and the clients read only `complete` in the response.

**Fix.** Both clients compare the digest and the kind in each response, and fail with `already_exists`.

**Test.** `testReplacedUpload`, `test_upload_fails_if_its_name_gets_other_content`.
