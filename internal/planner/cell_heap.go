package planner

// cellHeap is a 4-ary min-heap of cells that supports changing a key. Keys are
// stored inline, so a comparison touches no cell; container/heap would cost an
// indirect call and a cache miss for each.
type cellHeap struct {
	items []heapItem
}

type heapItem struct {
	key  int64
	cell *cellEntry
}

const heapArity = 4

// lowerKey inserts the cell, or changes its key if key is less.
func (h *cellHeap) lowerKey(cell *cellEntry, key int64) {
	index := int(cell.heapIndex)
	if index < 0 {
		index = len(h.items)
		h.items = append(h.items, heapItem{})
	} else if key >= cell.heapKey {
		return
	}
	cell.heapKey = key
	h.sift(index, heapItem{key, cell})
}

// remove deletes the cell if it is present.
func (h *cellHeap) remove(cell *cellEntry) {
	index := int(cell.heapIndex)
	if index < 0 {
		return
	}
	cell.heapIndex = -1
	last := h.items[len(h.items)-1]
	h.items = h.items[:len(h.items)-1]
	if index < len(h.items) {
		h.sift(index, last)
	}
}

// sift stores item, starting from the vacant position index.
func (h *cellHeap) sift(index int, item heapItem) {
	for index > 0 {
		parent := (index - 1) / heapArity
		if h.items[parent].key <= item.key {
			break
		}
		h.store(index, h.items[parent])
		index = parent
	}
	for first := index*heapArity + 1; first < len(h.items); first = index*heapArity + 1 {
		least := first
		for child := first + 1; child < min(first+heapArity, len(h.items)); child++ {
			if h.items[child].key < h.items[least].key {
				least = child
			}
		}
		if h.items[least].key >= item.key {
			break
		}
		h.store(index, h.items[least])
		index = least
	}
	h.store(index, item)
}

func (h *cellHeap) store(index int, item heapItem) {
	h.items[index] = item
	item.cell.heapIndex = int32(index)
}
