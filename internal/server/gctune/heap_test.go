package gctune

import (
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestCollectionIsDueByGrowthAndTime(t *testing.T) {
	for name, test := range map[string]struct {
		liveBytes, allocatedBytes uint64
		elapsed                   time.Duration
		expected                  bool
	}{
		"idle":                      {4 << 20, 8 << 20, time.Hour, false},
		"small heap, too soon":      {100 << 20, 300 << 20, time.Second, false},
		"small heap, interval over": {100 << 20, 300 << 20, collectionInterval, true},
		"small heap, burst":         {100 << 20, busyHeapBytes - 100<<20, time.Second, true},
		"medium heap, burst":        {busyHeapBytes, maxHeadroomBytes, time.Second, false},
		"large heap, little growth": {8 << 30, 3 << 30, time.Hour, false},
		"large heap, grown by half": {8 << 30, 4 << 30, time.Second, true},
	} {
		if actual := isCollectionDue(test.liveBytes, test.allocatedBytes, test.elapsed, 8); actual != test.expected {
			t.Errorf("%s: isCollectionDue = %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestSmallServerCollectsABurstSooner(t *testing.T) {
	for processorCount, expected := range map[int]bool{1: true, 8: false} {
		if actual := isCollectionDue(100<<20, maxHeadroomBytes, time.Second, processorCount); actual != expected {
			t.Errorf("processorCount=%d: isCollectionDue = %t, expected %t", processorCount, actual, expected)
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

func TestPrefaultedPagesAreResidentAndUnchanged(t *testing.T) {
	block, err := unix.Mmap(-1, 0, reservedBlockBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(block) }()
	block[0] = 7
	reserved := reservation{addresses: []uintptr{uintptr(unsafe.Pointer(&block[0]))}, hugeCount: 1}

	reserved.prefaultPages(1, reservedBlockBytes/2)

	isResident := make([]byte, reservedBlockBytes/unix.Getpagesize())
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, reserved.addresses[0], reservedBlockBytes, uintptr(unsafe.Pointer(&isResident[0]))); errno != 0 {
		t.Fatal(errno)
	}
	if inside, outside := isResident[len(isResident)/2-1]&1, isResident[len(isResident)-1]&1; inside != 1 || outside != 0 || block[0] != 7 {
		t.Errorf("residency is %d inside the range and %d outside, and block[0] = %d, expected 1, 0 and 7", inside, outside, block[0])
	}
}
