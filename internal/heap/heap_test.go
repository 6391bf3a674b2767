package heap

import (
	"runtime"
	"testing"
	"unsafe"
)

func TestGrowthFollowsTheAllocationRateWithinItsBounds(t *testing.T) {
	for _, test := range []struct {
		liveBytes, headroomBytes uint64
		expected                 int
	}{
		{100 << 20, 0, minGrowthPercent},
		{100 << 20, 300 << 20, 300},
		{256 << 20, 1 << 40, 400},
		{8 << 30, 1 << 40, minGrowthPercent},
		{0, 8 << 20, 200},
	} {
		if actual := computeGrowthPercent(test.liveBytes, test.headroomBytes); actual != test.expected {
			t.Errorf("computeGrowthPercent(%d, %d) = %d, expected %d", test.liveBytes, test.headroomBytes, actual, test.expected)
		}
	}
}

func TestFindHeapCoversALargeObject(t *testing.T) {
	object := make([]byte, 8<<20)
	start, end := findHeap()
	if address := uintptr(unsafe.Pointer(&object[0])); address < start || address+uintptr(len(object)) > end {
		t.Errorf("heap is [%#x, %#x), expected it to cover the object at %#x", start, end, address)
	}
	runtime.KeepAlive(object)
}
