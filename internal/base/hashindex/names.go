package hashindex

import (
	"hash/maphash"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/base/prefetch"
)

// nameSeed keeps clients from choosing names that collide. As with the seed of a Go map, no result depends on it.
var nameSeed = maphash.MakeSeed()

// HashName returns a hash that is valid within this process.
func HashName(name string) uint64 { return maphash.String(nameSeed, name) }

// Names maps names to pointers. The zero Names is empty.
type Names[V any] struct {
	table Table[namedValue[V]]
	// remembered is an entry of table, or zero.
	remembered namedValue[V]
}

type namedValue[V any] struct {
	name  string
	value *V
}

// Count returns the number of names.
func (n *Names[V]) Count() int { return n.table.Count() }

// Get returns the value of name, or nil. It only reads n.
func (n *Names[V]) Get(name string) *V { return n.findEntry(name).value }

// Remember makes the next calls of Get for name faster, until the next Remember.
func (n *Names[V]) Remember(name string) {
	if name != "" {
		n.remembered = n.findEntry(name)
	}
}

func (n *Names[V]) findEntry(name string) namedValue[V] {
	if n.remembered.value != nil && n.remembered.name == name {
		return n.remembered
	}
	entry := n.table.Find(HashName(name), func(entry namedValue[V]) bool { return entry.name == name })
	if entry == nil {
		return namedValue[V]{}
	}
	return *entry
}

// Put adds or replaces the value of name.
func (n *Names[V]) Put(name string, value *V) {
	n.Delete(name)
	n.table.Insert(HashName(name), namedValue[V]{name, value})
}

// Delete removes name if it is present.
func (n *Names[V]) Delete(name string) {
	n.remembered = namedValue[V]{}
	n.table.Delete(HashName(name), func(entry namedValue[V]) bool { return entry.name == name })
}

// List returns the names in ascending order.
func (n *Names[V]) List() []string {
	names := make([]string, 0, n.Count())
	for partitionIndex := range PartitionCount {
		for entry := range n.table.ScanPartition(partitionIndex) {
			names = append(names, entry.name)
		}
	}
	slices.Sort(names)
	return names
}

// Prefetch loads the entries under hashes, which are from HashName, and appends their values to found.
func (n *Names[V]) Prefetch(hashes []uint64, found []*V) []*V {
	n.table.Prefetch(hashes)
	names := make([]string, 0, prefetch.ChunkLength)
	for _, hash := range hashes {
		if entry := n.table.Find(hash, nil); entry != nil {
			found, names = append(found, entry.value), append(names, entry.name)
		}
	}
	for _, name := range names {
		prefetch.String(name)
	}
	return found
}
