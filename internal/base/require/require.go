// Package require ends a test whose precondition fails. Only tests import it.
package require

import (
	"testing"
	"time"
)

const (
	waitTimeout     = time.Minute
	maxPollInterval = 20 * time.Millisecond
)

// NoError ends the test if err is not nil.
func NoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Value returns value, and panics if err is not nil. It takes no testing.TB,
// so that its arguments can be the two results of one call.
func Value[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// WaitUntil polls condition until it holds, and ends the test after a minute.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	deadline := time.Now().Add(waitTimeout)
	for interval := time.Millisecond; !condition(); interval = min(interval+time.Millisecond, maxPollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
		time.Sleep(interval)
	}
}
