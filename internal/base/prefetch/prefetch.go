// Package prefetch loads memory into the processor's caches ahead of its use.
//
// Code that follows pointers through a large heap waits for one cache miss at a
// time. A short loop that only reads the same memory for a batch of independent
// items lets the processor overlap many misses. The package changes no result.
package prefetch

import "unsafe"

// ChunkLength is the number of tasks whose records and cells fit in a core's own cache with room to spare.
const ChunkLength = 32

const cacheLineBytes = 64

// Sink accumulates the bytes read, which keeps the compiler from removing the loads.
type Sink byte

// Struct reads each cache line of *pointer, unless pointer is nil.
func Struct[T any](pointer *T) Sink {
	if pointer == nil {
		return 0
	}
	return readLines(unsafe.Pointer(pointer), unsafe.Sizeof(*pointer))
}

// Structs is Struct for each of pointers.
func Structs[T any](pointers []*T) (sink Sink) {
	for _, pointer := range pointers {
		sink += Struct(pointer)
	}
	return sink
}

// Slice reads each cache line of the elements.
func Slice[T any](elements []T) Sink {
	if len(elements) == 0 {
		return 0
	}
	return readLines(unsafe.Pointer(&elements[0]), uintptr(len(elements))*unsafe.Sizeof(elements[0]))
}

// String reads each cache line of text.
func String(text string) Sink {
	return readLines(unsafe.Pointer(unsafe.StringData(text)), uintptr(len(text)))
}

// readLines may read a field that another goroutine writes, such as a message's
// cached size. The value is never used, so the race detector is told to ignore it.
//
//go:norace
//go:nocheckptr
func readLines(start unsafe.Pointer, size uintptr) Sink {
	if size == 0 {
		return 0
	}
	sum := *(*Sink)(unsafe.Add(start, size-1))
	for offset := uintptr(0); offset < size; offset += cacheLineBytes {
		sum += *(*Sink)(unsafe.Add(start, offset))
	}
	return sum
}
