package replication

import "testing"

func TestPlatformWithoutAPublishedRateHasTheDefault(t *testing.T) {
	if rate := new(Platform).GetBackplaneRate(); rate != 10e9/8 {
		t.Errorf("rate = %d bytes per second, expected 10 Gb/s", rate)
	}
}
