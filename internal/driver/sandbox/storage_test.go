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
			sum.addFile(1, test.sizeBytes, test.allocatedBytes, blockBytes)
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
		if total := meter.estimateHiddenFiles(step.extents, step.missingBytes, 0); total != step.expected {
			t.Errorf("step %d: total = %d, expected %d", index, total, step.expected)
		}
	}
}

func TestMappedFileGetsNoBytesThatItCannotHave(t *testing.T) {
	const missingBytes, largeInode, smallInode = 70 << 20, 5, 6
	for _, test := range []struct {
		inode                  uint64
		writtenBytes, expected int64
	}{
		{smallInode, 0, maxSmallFileBytes},
		{smallInode, 1 << 20, maxSmallFileBytes + 1<<20},
		{smallInode, unknownWriteBytes, missingBytes},
		{largeInode, 0, 60 << 20},
	} {
		meter := storageMeter{largeFileSizes: map[uint64]int64{largeInode: 60 << 20}}
		if total := meter.estimateHiddenFiles(map[uint64]int64{test.inode: 10}, missingBytes, test.writtenBytes); total != test.expected {
			t.Errorf("%+v: total = %d", test, total)
		}
	}
}

func TestRemovedProgramCountsWithItsOwnSize(t *testing.T) {
	t.Parallel()
	p := startUntilReady(t, `
with open("program", "wb") as file: file.write(open("/bin/sleep", "rb").read() + b"x" * MIB)
os.chmod("program", 0o700)
subprocess.Popen(["./program", "600"])
size = os.stat("program").st_size
os.unlink("program")
open("size", "w").write(str(size))
print("ready"); time.sleep(600)`)
	meter := storageMeter{tree: &processTree{initID: p.initID}}
	sizeText := readText(p.directory + "/size")
	expectedBytes := parseInteger(sizeText) + int64(len(sizeText))

	if usedBytes := meter.measureBytes(false); usedBytes != expectedBytes {
		t.Errorf("usedBytes = %d, expected %d", usedBytes, expectedBytes)
	}
}
