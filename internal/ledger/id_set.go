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

// lazyIDSet is an IDSet that collects removals and makes them together, because each reads most of the array.
type lazyIDSet struct {
	ids IDSet
	// highestID is at least the last of ids.
	highestID    uint64
	removedCount int
	removedIDs   [12]uint64
}

func (s *lazyIDSet) countIDs() int { return len(s.ids) - s.removedCount }

// addID inserts id if it is absent.
func (s *lazyIDSet) addID(id uint64) {
	if id > s.highestID {
		s.ids, s.highestID = append(s.ids, id), id
		return
	}
	s.applyRemovals()
	s.ids.Add(id)
}

// removeID deletes id, which must be present.
func (s *lazyIDSet) removeID(id uint64) {
	s.removedIDs[s.removedCount] = id
	if s.removedCount++; s.removedCount == len(s.removedIDs) {
		s.applyRemovals()
	}
}

func (s *lazyIDSet) listIDs() IDSet {
	s.applyRemovals()
	return s.ids
}

func (s *lazyIDSet) applyRemovals() {
	if s.removedCount == 0 {
		return
	}
	removedIDs, keptIDs := s.removedIDs[:s.removedCount], s.ids[:0]
	slices.Sort(removedIDs)
	for _, id := range s.ids {
		if len(removedIDs) > 0 && id == removedIDs[0] {
			removedIDs = removedIDs[1:]
		} else {
			keptIDs = append(keptIDs, id)
		}
	}
	s.ids, s.removedCount = keptIDs, 0
}
