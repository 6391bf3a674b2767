package shard

// fifo is a first-in, first-out queue that reuses its array.
type fifo[T any] struct {
	items []T
	head  int
}

func (f *fifo[T]) count() int { return len(f.items) - f.head }

// list returns the items, oldest first.
func (f *fifo[T]) list() []T { return f.items[f.head:] }

func (f *fifo[T]) push(item T) {
	if len(f.items) == cap(f.items) && f.head >= f.count() {
		count := copy(f.items, f.list())
		clear(f.items[count:])
		f.items, f.head = f.items[:count], 0
	}
	f.items = append(f.items, item)
}

func (f *fifo[T]) pop() T {
	item := f.items[f.head]
	f.discard(1)
	return item
}

// discard removes the oldest count items.
func (f *fifo[T]) discard(count int) {
	clear(f.list()[:count])
	f.head += count
	if f.head == len(f.items) {
		// The start of the array is the most likely to be in the cache.
		f.items, f.head = f.items[:0], 0
	}
}

// popLast removes the newest item.
func (f *fifo[T]) popLast() T {
	last := len(f.items) - 1
	item := f.items[last]
	clear(f.items[last:])
	f.items = f.items[:last]
	return item
}
