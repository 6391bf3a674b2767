# The clients misread a server of an earlier release

**Found by.** An independent test of the clients, and a review of the Go client.

**How it showed.** The Python client reported a server of 0.1.0 as `invalid_argument`, for a field that its caller had not set. A running Go client sent a group to a server that had returned to 0.1.0, which ignores it, so a cancellation by group would select every task.

**Cause.** Python passed on the server's error for an unknown JSON field. Go remembered a server's release for the client's lifetime.

**Fix.** Python sends only the fields of its release, so it reports that error as `failed_precondition`, and names the release as the cause. Go forgets the answer when the connection ends.

**Test.** `test_unknown_field_names_the_release`, `TestServerThatReturnsToTheFirstReleaseIsCheckedAgain`.
