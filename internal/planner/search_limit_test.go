package planner

import (
	"fmt"
	"testing"
)

// One cell runs critical work that cannot yield. The other runs batch work, and is too small for the futile tasks.
func TestCostlySearchesSuspendPreemptionOnTheirPlatformUntilPaidFor(t *testing.T) {
	s := newTestShard(t, 2, 2)
	s.submit("fixed", 1500, minute, 65*second, asCritical, onCell("p0-c0"))
	s.submit("batch", 1200, minute, 60*minute, asBatch, onCell("p0-c1"))
	s.publish("p0-c1", 1600)
	limiter := &s.planner.fleet.platforms["p0"].searchLimiters.critical
	for index := 0; !limiter.isExhausted(s.now); index++ {
		if index == pinnedSearchBurst {
			t.Fatalf("debt = %d after %d searches, expected at least %d", limiter.debt, index, pinnedSearchBurst)
		}
		s.submit(fmt.Sprint("futile-", index), 1700, minute, 70*second, asCritical, onPlatform("p0"))
		s.cancel(fmt.Sprint("futile-", index))
	}

	if task := s.submit("during", 1000, minute, 70*second, asCritical, onPlatform("p0")); task.Cell != "" {
		t.Errorf("cell = %q while the limit is spent, expected none", task.Cell)
	}
	s.cancel("during")
	s.advance(250)
	if task := s.submit("after", 1000, minute, 70*second, asCritical, onPlatform("p0")); task.Cell != "p0-c1" {
		t.Errorf("cell = %q after 250 ms, expected p0-c1", task.Cell)
	}
}
