// Package prefetch loads memory into the processor's caches ahead of its use.
//
// Code that follows pointers through a large heap waits for one cache miss at a
// time. A short loop that only requests the same memory for a batch of independent
// items lets the processor overlap many misses. The package changes no result.
package prefetch

import "unsafe"

// ChunkLength is the number of tasks whose records and cells fit in a core's own cache easily.
const ChunkLength = 32

// Struct requests each cache line of *pointer, unless pointer is nil.
func Struct[T any](pointer *T) {
	if pointer != nil {
		loadLines(unsafe.Pointer(pointer), unsafe.Sizeof(*pointer))
	}
}

// Structs is Struct for each of pointers.
func Structs[T any](pointers []*T) {
	for _, pointer := range pointers {
		Struct(pointer)
	}
}

// Slice requests each cache line of the elements.
func Slice[T any](elements []T) {
	loadLines(unsafe.Pointer(unsafe.SliceData(elements)), uintptr(len(elements))*unsafe.Sizeof(elements[0]))
}

// String requests each cache line of text.
func String(text string) {
	loadLines(unsafe.Pointer(unsafe.StringData(text)), uintptr(len(text)))
}

const cacheLineBytes = 64

// readLines is the portable loadLines. It may read a field that another goroutine writes, such as a message's
// cached size. The value is never used, so the race detector is told to ignore it.
// If the function were inlined, the compiler would remove the loads with their unused sum.
//
//go:noinline
//go:norace
//go:nocheckptr
func readLines(start unsafe.Pointer, size uintptr) byte {
	if size == 0 {
		return 0
	}
	sum := *(*byte)(unsafe.Add(start, size-1))
	for offset := uintptr(0); offset < size; offset += cacheLineBytes {
		sum += *(*byte)(unsafe.Add(start, offset))
	}
	return sum
}
