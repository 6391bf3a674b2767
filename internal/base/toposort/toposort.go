// Package toposort orders the nodes of a dependency graph in linear time.
package toposort

import (
	"strconv"
	"strings"
)

// Sort returns the nodes below nodeCount, each after its dependencies and otherwise in
// ascending order. If the graph has a cycle, it returns only the nodes of one, each depending on the next.
func Sort(nodeCount int, listDependencies func(node int) []int) (order, cycle []int) {
	type frame struct {
		node      int
		unvisited []int
	}
	const unseen, sorted = 0, -1
	// depths holds one more than the stack index of each node that is being visited.
	depths := make([]int, nodeCount)
	var stack []frame
	push := func(node int) {
		stack = append(stack, frame{node, listDependencies(node)})
		depths[node] = len(stack)
	}
	for root := range nodeCount {
		if depths[root] == unseen {
			push(root)
		}
		for len(stack) > 0 {
			top := &stack[len(stack)-1]
			if len(top.unvisited) == 0 {
				depths[top.node] = sorted
				order = append(order, top.node)
				stack = stack[:len(stack)-1]
				continue
			}
			next := top.unvisited[0]
			top.unvisited = top.unvisited[1:]
			if depths[next] == unseen {
				push(next)
			} else if depths[next] != sorted {
				for _, member := range stack[depths[next]-1:] {
					cycle = append(cycle, member.node)
				}
				return nil, cycle
			}
		}
	}
	return order, nil
}

// DescribeCycle returns a message that names the first nodes of a cycle that Sort returned.
func DescribeCycle(cycle []int, getName func(node int) string) string {
	const maxNameCount = 10
	var names []string
	for _, node := range cycle[:min(len(cycle), maxNameCount)] {
		names = append(names, strconv.Quote(getName(node)))
	}
	if len(cycle) > maxNameCount {
		names = append(names, "...")
	}
	return "the dependencies form a cycle: " + strings.Join(append(names, names[0]), " -> ")
}
