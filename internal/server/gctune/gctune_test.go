package gctune

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestGrowthPercentFallsAsTheHeapGrows(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{0: 400, 100 << 20: 400, 250 << 20: 200, 512 << 20: 100, 8 << 30: 50} {
		if actual := computeGrowthPercent(liveBytes); actual != expected {
			t.Errorf("computeGrowthPercent(%d) = %d, expected %d", liveBytes, actual, expected)
		}
	}
}

func TestReservedHeapIsNotResident(t *testing.T) {
	reserved := reserveBlocks()
	reserved.adviseBlocks(maxReservedBytes)
	if reserved.adviseBlocks(0); reserved.hugeCount == 0 || reserved.hugeCount*reservedBlockBytes > 2*spareHugeBytes {
		t.Errorf("%d blocks have huge pages after a burst, expected about %d bytes", reserved.hugeCount, spareHugeBytes)
	}
	var usage unix.Rusage
	if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil {
		t.Fatal(err)
	}
	const limitKiB = 256 << 10
	if mappedBytes := readMetric("/memory/classes/total:bytes"); mappedBytes < reservedBlockBytes*8 || usage.Maxrss > limitKiB {
		t.Errorf("%d bytes are mapped and up to %d KiB were resident, expected a reservation and at most %d KiB", mappedBytes, usage.Maxrss, limitKiB)
	}
}
