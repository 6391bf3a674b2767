package heap

import (
	"runtime"
	"testing"
	"time"
	"unsafe"
)

func TestCollectionIsDueByGrowthAndTime(t *testing.T) {
	for name, test := range map[string]struct {
		liveBytes, allocatedBytes uint64
		elapsed                   time.Duration
		expected                  bool
	}{
		"idle":                      {4 << 20, 8 << 20, time.Hour, false},
		"small heap, too soon":      {100 << 20, 500 << 20, time.Second, false},
		"small heap, interval over": {100 << 20, 500 << 20, collectionInterval, true},
		"small heap, burst":         {100 << 20, maxHeadroomBytes, time.Second, true},
		"large heap, little growth": {8 << 30, 3 << 30, time.Hour, false},
		"large heap, grown by half": {8 << 30, 4 << 30, time.Second, true},
	} {
		if actual := isCollectionDue(test.liveBytes, test.allocatedBytes, test.elapsed); actual != test.expected {
			t.Errorf("%s: isCollectionDue = %t, expected %t", name, actual, test.expected)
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
