package sandbox

import "testing"

func TestFileCountsByWhatItHolds(t *testing.T) {
	const blockBytes = 4096
	for _, test := range []struct {
		name                                           string
		fileCount, sizeBytes, allocatedBytes, expected int64
	}{
		{"speculative preallocation", 1, 70 << 20, 128 << 20, 70 << 20},
		{"holes", 1, 64 << 30, 9 << 20, 9 << 20},
		{"few small files", 1000, 1, blockBytes, 1000},
		{"many small files", 100_000, 1, blockBytes, 100_000*blockBytes - freeOverheadBytes},
	} {
		var sum storageSum
		for range test.fileCount {
			sum.addFile(test.sizeBytes, test.allocatedBytes, blockBytes)
		}
		if total := sum.getTotal(); total != test.expected {
			t.Errorf("%s: total = %d, expected %d", test.name, total, test.expected)
		}
	}
}

func TestExemptOverheadShrinksWithTheFreeSpace(t *testing.T) {
	sum := storageSum{dataBytes: 1 << 30, overheadBytes: freeOverheadBytes + 1000}
	for freeBytes, expected := range map[int64]int64{1 << 40: 1000, 800: 100, 0: 0} {
		if exemptBytes := sum.computeExemptBytes(freeBytes); exemptBytes != expected {
			t.Errorf("computeExemptBytes(%d) = %d, expected %d", freeBytes, exemptBytes, expected)
		}
	}
}

func TestHiddenFileKeepsItsFirstEstimateUntilItIsGone(t *testing.T) {
	var meter storageMeter
	for index, step := range []struct {
		extents                map[uint64]int64
		missingBytes, expected int64
	}{
		{nil, 900, 0},
		{map[uint64]int64{5: 10, 6: 10}, 600, 600},
		{map[uint64]int64{5: 10, 6: 10}, 900, 600},
		{map[uint64]int64{5: 10, 7: 40}, -900, 340},
		{map[uint64]int64{queuedFilesInode: 0}, 100, 100},
		{map[uint64]int64{queuedFilesInode: 0}, 50, 150},
		{nil, 0, 0},
	} {
		if total := meter.estimateHiddenFiles(step.extents, step.missingBytes); total != step.expected {
			t.Errorf("step %d: total = %d, expected %d", index, total, step.expected)
		}
	}
}
