package gctune

import (
	"math"
	"testing"
	"testing/fstest"
	"time"

	"golang.org/x/sys/unix"
)

func TestGrowthPercentFollowsTheAllocationRateWithinItsBounds(t *testing.T) {
	for _, test := range []struct {
		liveMiB, mibPerSecond, memoryMiB uint64
		expected                         int
	}{
		{0, 0, 32768, 400}, {256, 0, 32768, 200}, {640, 10, 32768, 80}, {8192, 0, 32768, 50},
		{640, 64, 32768, 200}, {2048, 1000, 65536, 200}, {1024, 1000, 8192, 100}, {1024, 1000, 2048, 50},
	} {
		var allocation allocationMeter
		for sampleCount := range uint64(2000) {
			allocation.recordTotal(sampleCount * (test.mibPerSecond << 20) / uint64(time.Second/tuneInterval))
		}
		if actual := computeGrowthPercent(test.liveMiB<<20, allocation.recentBytes, test.memoryMiB<<20); actual > test.expected || actual < test.expected-1 {
			t.Errorf("computeGrowthPercent = %d for %+v", actual, test)
		}
	}
}

func TestLowestLimitOfACgroupAndItsAncestorsApplies(t *testing.T) {
	root := fstest.MapFS{
		"proc/self/cgroup":                            {Data: []byte("1:name=systemd:/other\n0::/slice/service/leaf\n")},
		"sys/fs/cgroup/slice/memory.max":              {Data: []byte("3000\n")},
		"sys/fs/cgroup/slice/service/memory.max":      {Data: []byte("max\n")},
		"sys/fs/cgroup/slice/service/leaf/memory.max": {Data: []byte("4000\n")},
	}
	if limit := readCgroupLimit(root); limit != 3000 {
		t.Errorf("readCgroupLimit = %d, expected 3000", limit)
	}
	if limit := readCgroupLimit(fstest.MapFS{}); limit != math.MaxUint64 {
		t.Errorf("readCgroupLimit = %d without a cgroup, expected no limit", limit)
	}
}

func TestHeadroomRisesSlowlyAndFallsAtOnce(t *testing.T) {
	const liveBytes, targetBytes = 400 << 20, 2 << 30
	headroomBytes := rampHeadroom(0, targetBytes, liveBytes)
	if next := rampHeadroom(headroomBytes, targetBytes, liveBytes); headroomBytes != 2*liveBytes || next != headroomBytes+rampBytes {
		t.Errorf("the headroom is %d and then %d, expected %d and then %d more", headroomBytes, next, 2*liveBytes, rampBytes)
	}
	if actual := rampHeadroom(targetBytes, liveBytes, liveBytes); actual != liveBytes {
		t.Errorf("the headroom after a burst is %d, expected %d", actual, liveBytes)
	}
}

func TestReservedHeapIsNotResident(t *testing.T) {
	reserved := reserveBlocks(readMemoryLimit())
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
