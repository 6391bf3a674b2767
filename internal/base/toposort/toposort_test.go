package toposort

import (
	"slices"
	"testing"
)

func TestSort(t *testing.T) {
	for _, test := range []struct {
		edges        [][]int
		order, cycle []int
	}{
		{edges: [][]int{{}, {}, {}}, order: []int{0, 1, 2}},
		{edges: [][]int{{2, 1}, {2}, {}, {0, 0}}, order: []int{2, 1, 0, 3}},
		{edges: [][]int{{0}}, cycle: []int{0}},
		{edges: [][]int{{1}, {4, 3}, {1}, {2}, {}}, cycle: []int{1, 3, 2}},
	} {
		order, cycle := Sort(len(test.edges), func(node int) []int { return test.edges[node] })
		if !slices.Equal(order, test.order) || !slices.Equal(cycle, test.cycle) {
			t.Errorf("Sort(%v) = %v, %v, expected %v, %v", test.edges, order, cycle, test.order, test.cycle)
		}
	}
}
