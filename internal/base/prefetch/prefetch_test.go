package prefetch

import (
	"testing"
	"unsafe"
)

func TestReadsEachLineAndTheLastByteWithinBounds(t *testing.T) {
	memory := make([]byte, 4*cacheLineBytes)
	for index := range memory {
		memory[index] = 100
	}
	inner := memory[1 : 1+2*cacheLineBytes+5]
	clear(inner)
	inner[0], inner[cacheLineBytes], inner[2*cacheLineBytes], inner[len(inner)-1] = 1, 2, 4, 8

	if sum := readLines(unsafe.Pointer(&inner[0]), uintptr(len(inner))); sum != 15 {
		t.Errorf("sum = %d, expected 15", sum)
	}
	// An empty value has no address to read.
	Slice[int](nil)
	Struct[int](nil)
	String("")
	Struct(&struct{}{})
}
