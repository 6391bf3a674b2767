package planner

import (
	"slices"
	"strings"

	"github.com/tidwall/btree"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// backplaneDomain is the cells that share one platform's backplane and ground link.
type backplaneDomain struct {
	name string
	// cells is in order of name, and not empty.
	cells   []*ledger.Cell
	traffic periodicTraffic
	// fetchCount is the number of replicas on the platform that are admitted to fetch.
	fetchCount int
	// fetchWaiters holds the ids of the objects that wait for fetchCount to fall, by their number of reachable copies.
	fetchWaiters [ledger.RequiredCopies + 1]btree.Set[uint64]
	// copyingTaskIDs holds the tasks that are moving from the platform with data.
	copyingTaskIDs ledger.IDSet
	// isReachable tells whether the last scan heard any of the cells.
	isReachable bool
	// reachableSince is when the leader last found the platform reachable after a silence.
	reachableSince int64
}

// getBackplaneRate returns the platform's bytes per second, at least 1.
func (d *backplaneDomain) getBackplaneRate() int64 {
	for _, cell := range d.cells {
		if rate := cell.Record.Telemetry.GetBackplaneBytesPerSecond(); rate > 0 {
			return rate
		}
	}
	return 1
}

// platformIndex lists the shard's platforms in order of name.
type platformIndex []*backplaneDomain

func (x platformIndex) search(name string) (int, bool) {
	return slices.BinarySearchFunc(x, name, func(platform *backplaneDomain, name string) int {
		return strings.Compare(platform.name, name)
	})
}

func (x platformIndex) find(name string) *backplaneDomain {
	if index, found := x.search(name); found {
		return x[index]
	}
	return nil
}

func (x *platformIndex) addCell(cell *ledger.Cell) {
	index, found := x.search(cell.Record.Platform)
	if !found {
		*x = slices.Insert(*x, index, &backplaneDomain{name: cell.Record.Platform})
	}
	platform := (*x)[index]
	platform.cells = append(platform.cells, cell)
	slices.SortFunc(platform.cells, func(a, b *ledger.Cell) int { return strings.Compare(a.Record.Name, b.Record.Name) })
}

func (x *platformIndex) removeCell(record *ledgerpb.Cell) {
	index, _ := x.search(record.Platform)
	platform := (*x)[index]
	platform.cells = slices.DeleteFunc(platform.cells, func(cell *ledger.Cell) bool { return cell.Record.Name == record.Name })
	if len(platform.cells) == 0 {
		*x = slices.Delete(*x, index, index+1)
	}
}

// findPlatformOf returns the platform of the named cell, or nil.
func (c *custodian) findPlatformOf(cellName string) *backplaneDomain {
	if cell := c.state.Cell(cellName); cell != nil {
		return c.platforms.find(cell.Record.Platform)
	}
	return nil
}
