// Package sandboxtest is for the tests that need something of their host, such as working sandboxes.
package sandboxtest

import (
	"fmt"
	"os"
	"runtime"
	"testing"
)

// SkipIfUnavailable skips the test if reason, which says what the host lacks, is not nil.
// With CI=true it fails the test, so that such a host cannot pass for a tested one.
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

// RequireManyCores calls SkipIfUnavailable for a test that keeps several cores busy, on a host that has fewer than minCoreCount.
func RequireManyCores(t testing.TB) {
	t.Helper()
	const minCoreCount = 8
	if runtime.NumCPU() < minCoreCount {
		SkipIfUnavailable(t, fmt.Errorf("the host has %d cores, and the test needs %d", runtime.NumCPU(), minCoreCount))
	}
}
