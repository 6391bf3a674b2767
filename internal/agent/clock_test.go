package agent

import "testing"

func TestLedgerClockIgnoresDelaysAndFollowsSteps(t *testing.T) {
	var clock ledgerClock
	now := int64(0)
	// feed sends samples for 10 s. All but every fourth are delayed.
	feed := func(offset, delay int64) {
		for index := range int64(20) {
			now += 500
			clock.addSample(now, now+offset-delay*min(1, index%4))
		}
	}
	for _, offset := range []int64{1e12, 1e12 + 3_600_000, 1e12 - 3_600_000} {
		if feed(offset, 300); clock.getOffset() != offset {
			t.Errorf("offset = %d, expected %d", clock.getOffset(), offset)
		}
	}
	// A paused process reads messages that are a minute old.
	expected := clock.getOffset()
	for index := range int64(10) {
		if clock.addSample(now+60_000, now+expected+index) {
			t.Fatalf("offset after a pause = %d, expected %d", clock.getOffset(), expected)
		}
	}
}

func TestReceiveMeterForgetsOldBytes(t *testing.T) {
	var meter receiveMeter
	for _, step := range []struct {
		now       int64
		byteCount int
		expected  int64
	}{{50, 1, 1}, {1_000, 10, 11}, {1_250, 0, 11}, {1_300, 0, 10}, {1e9, 100, 100}} {
		if actual := meter.addBytes(step.now, step.byteCount); actual != step.expected {
			t.Errorf("bytes at %d ms = %d, expected %d", step.now, actual, step.expected)
		}
	}
}
