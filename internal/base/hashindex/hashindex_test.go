package hashindex

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTableAgreesWithMap(t *testing.T) {
	hashFunctions := map[string]func(uint64) uint64{
		"distinct": HashNumber,
		// One partition, with colliding hashes and probe sequences that wrap around.
		"colliding": func(key uint64) uint64 { return -(key % 61) & 0xffff },
	}
	for name, hashKey := range hashFunctions {
		t.Run(name, func(t *testing.T) {
			const keyCount = 2000
			random, table, expected := rand.New(rand.NewPCG(1, 1)), &Table[uint64]{}, map[uint64]bool{}
			for _, insertPercent := range []int{90, 50, 0, 70, 5} {
				for range 10 * keyCount {
					key := random.Uint64N(keyCount)
					matches := func(value uint64) bool { return value == key }
					if isFound := table.Find(hashKey(key), matches) != nil; isFound != expected[key] {
						t.Fatalf("key=%d is found=%t, expected %t", key, isFound, expected[key])
					}
					if random.IntN(100) >= insertPercent {
						table.Delete(hashKey(key), matches)
						delete(expected, key)
					} else if !expected[key] {
						table.Insert(hashKey(key), key)
						expected[key] = true
					}
				}
				checkContent(t, table, slices.Sorted(maps.Keys(expected)))
			}
		})
	}
}

func checkContent(t *testing.T, table *Table[uint64], expected []uint64) {
	t.Helper()
	var actual []uint64
	slotCount := 0
	for index := range PartitionCount {
		for value := range table.ScanPartition(index) {
			actual = append(actual, *value)
		}
		slotCount += len(table.partitions[index].slots)
	}
	if slices.Sort(actual); !slices.Equal(actual, expected) || table.Count() != len(expected) {
		t.Fatalf("values = %v and count = %d, expected %v", actual, table.Count(), expected)
	}
	if limit := 8*len(expected) + PartitionCount*minSlotCount; slotCount > limit {
		t.Fatalf("%d values take %d slots, expected at most %d", len(expected), slotCount, limit)
	}
}

func TestNamesAgreeWithMap(t *testing.T) {
	random, names, expected := rand.New(rand.NewPCG(1, 1)), &Names[int]{}, map[string]*int{}
	for step := range 10_000 {
		name := []string{"", "a", "b", "ab"}[random.IntN(4)]
		switch random.IntN(4) {
		case 0:
			names.Put(name, &step)
			expected[name] = &step
		case 1:
			names.Delete(name)
			delete(expected, name)
		case 2:
			names.Remember(name)
		}
		if actual := names.Get(name); actual != expected[name] || !slices.Equal(names.List(), slices.Sorted(maps.Keys(expected))) {
			t.Fatalf("step %d: %q has %v among %q, expected %v", step, name, actual, names.List(), expected)
		}
	}
}
