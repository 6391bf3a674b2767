// Package taskgraph orders and batches the API's requests by their dependencies and groups.
package taskgraph

import (
	"iter"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/toposort"
)

const (
	// MaxBatchRequests is the size of the largest batch that a server takes.
	MaxBatchRequests = 4096
	maxGroupBytes    = 4 << 20
	// FullBatchBytes is the size at which a batch gets no further unit.
	FullBatchBytes = 1 << 20
)

// Node is a task or a submission.
type Node interface {
	GetTenant() string
	GetRequestId() string
	GetSpec() *umbrav1.TaskSpec
}

type tenantKey struct{ tenant, name string }

// SortNodes returns the indexes of nodes, each after those of its dependencies, and those dependencies by index. A cycle is an error.
func SortNodes[N Node](nodes []N) (order []int, dependencies [][]int, err error) {
	indexes, dependencies := map[tenantKey]int{}, make([][]int, len(nodes))
	for index, node := range nodes {
		// Only a member of a group can be a dependency. A node without a spec may be one.
		if spec := node.GetSpec(); spec == nil || spec.Group != "" {
			indexes[tenantKey{node.GetTenant(), node.GetRequestId()}] = index
		}
	}
	for index, node := range nodes {
		requestIDs := slices.Clip(node.GetSpec().GetDependsOn())
		for _, input := range node.GetSpec().GetInputs() {
			requestIDs = append(requestIDs, input.GetTask())
		}
		for _, requestID := range requestIDs {
			if dependency, found := indexes[tenantKey{node.GetTenant(), requestID}]; found && requestID != "" {
				dependencies[index] = append(dependencies[index], dependency)
			}
		}
	}
	order, cycle := toposort.Sort(len(nodes), func(index int) []int { return dependencies[index] })
	if cycle != nil {
		return nil, nil, status.Error(codes.InvalidArgument, toposort.DescribeCycle(cycle, func(index int) string { return nodes[index].GetRequestId() }))
	}
	return order, dependencies, nil
}

// ListUnits splits indexes, which select requests, into the units that no batch may divide.
// The first batch of a group chooses its shard, so a group that fits the largest batch is one unit,
// at the position of its first member. Any other request is a unit of its own.
func ListUnits(requests []*umbrav1.SubmitTaskRequest, indexes []int) (units [][]int) {
	getGroup := func(index int) tenantKey { return tenantKey{requests[index].Tenant, requests[index].Spec.GetGroup()} }
	members, byteCounts := map[tenantKey][]int{}, map[tenantKey]int{}
	for _, index := range indexes {
		if group := getGroup(index); group.name != "" {
			members[group] = append(members[group], index)
			byteCounts[group] += requests[index].SizeVT()
		}
	}
	for position, index := range indexes {
		switch group := getGroup(index); {
		case group.name == "" || len(members[group]) > MaxBatchRequests || byteCounts[group] > maxGroupBytes:
			units = append(units, indexes[position:position+1])
		case members[group][0] == index:
			units = append(units, members[group])
		}
	}
	return units
}

// PackBatches yields the indexes of each batch, in the order of units. Only a batch of one unit exceeds maxCount requests.
func PackBatches(requests []*umbrav1.SubmitTaskRequest, units [][]int, maxCount int) iter.Seq[[]int] {
	return func(yield func([]int) bool) {
		var batch []int
		batchBytes := 0
		for _, unit := range units {
			if len(batch) > 0 && (len(batch)+len(unit) > maxCount || batchBytes >= FullBatchBytes) {
				if !yield(batch) {
					return
				}
				batch, batchBytes = nil, 0
			}
			batch = append(batch, unit...)
			for _, index := range unit {
				batchBytes += requests[index].SizeVT()
			}
		}
		if len(batch) > 0 {
			yield(batch)
		}
	}
}
