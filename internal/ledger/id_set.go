package ledger

import "slices"

// IDSet is a small set of ids in ascending order.
type IDSet []uint64

// Add inserts id if it is absent.
func (s *IDSet) Add(id uint64) {
	// A new record has the highest id, and a search would miss the cache several times.
	if len(*s) == 0 || id > (*s)[len(*s)-1] {
		*s = append(*s, id)
	} else if index, found := slices.BinarySearch(*s, id); !found {
		*s = slices.Insert(*s, index, id)
	}
}

// Contains reports whether id is present.
func (s *IDSet) Contains(id uint64) bool {
	_, found := slices.BinarySearch(*s, id)
	return found
}

// Remove deletes id if it is present.
func (s *IDSet) Remove(id uint64) {
	if index, found := slices.BinarySearch(*s, id); found {
		*s = slices.Delete(*s, index, index+1)
	}
}
