package require

import "testing"

// ExpectedFailure marks the assertion of a test that shows an open bug. violation is the result of
// checking the correct behavior: the test passes while it is an error, and fails once it is nil.
// knownIssue is the bug's name in docs/known-issues.md. A failed precondition, reported
// through t, still fails the test.
func ExpectedFailure(t testing.TB, knownIssue string, violation error) {
	t.Helper()
	if violation == nil {
		t.Errorf("known issue %q no longer shows: replace ExpectedFailure with NoError, and delete the issue from docs/known-issues.md", knownIssue)
		return
	}
	t.Logf("expected failure of known issue %q: %v", knownIssue, violation)
}
