// Package arena allocates short-lived objects in blocks.
//
// The runtime's allocator misses the cache several times for each 8 KiB of small
// objects, and once for a block. One live object keeps its whole block, and all
// that the block points to, so an arena is only for objects that die together.
package arena

const blockLength = 128

// Arena hands out zeroed objects. The zero Arena is ready for use.
type Arena[T any] struct{ unused []T }

// New returns a pointer to a zero T.
func (a *Arena[T]) New() *T {
	if len(a.unused) == 0 {
		a.unused = make([]T, blockLength)
	}
	object := &a.unused[0]
	a.unused = a.unused[1:]
	return object
}

// Allocate is New, but takes a long-lived object from the runtime's allocator.
func (a *Arena[T]) Allocate(isLongLived bool) *T {
	if isLongLived {
		return new(T)
	}
	return a.New()
}
