// Package sandboxtest is for the tests that need a host with working sandboxes.
package sandboxtest

import (
	"os"
	"testing"
)

// SkipIfUnavailable skips the test if reason, which says what the host lacks, is not nil.
// With CI=true it fails the test, so that a host without sandboxes cannot pass for a tested one.
func SkipIfUnavailable(t testing.TB, reason error) {
	t.Helper()
	if reason == nil {
		return
	}
	if os.Getenv("CI") == "true" {
		t.Fatalf("CI=true, and the test cannot run: %v", reason)
	}
	t.Skip(reason)
}
