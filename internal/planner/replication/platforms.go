package replication

import (
	"slices"
	"strings"

	"github.com/tidwall/btree"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// Platform is the cells that share one platform's backplane and ground link.
type Platform struct {
	Name string
	// Cells is in order of name, and not empty.
	Cells     []*ledger.Cell
	traffic   periodicTraffic
	crosslink crosslinkHealth
	loads     linkLoads
	// SenderIDs holds the tasks that are moving from the platform with data, and pendingSaveBytes sums the states of those for which awaitsSave holds.
	SenderIDs        ledger.IDSet
	pendingSaveBytes int64
	// fetchCount is the number of replicas on the platform that are admitted to fetch.
	fetchCount int
	// incomingMoveCount is the number of moves whose only receiver is on the platform.
	incomingMoveCount int
	// fetchWaiters holds the ids of the objects that wait for fetchCount to fall, by their number of reachable copies.
	fetchWaiters [ledger.RequiredCopies + 1]btree.Set[uint64]
}

// GetBackplaneRate returns the platform's bytes per second, at least 1.
func (d *Platform) GetBackplaneRate() int64 {
	for _, cell := range d.Cells {
		if rate := cell.Record.Telemetry.GetBackplaneBytesPerSecond(); rate > 0 {
			return rate
		}
	}
	return ledger.DefaultBackplaneRate
}

// platformIndex lists the shard's platforms in order of name.
type platformIndex []*Platform

func (x platformIndex) search(name string) (int, bool) {
	return slices.BinarySearchFunc(x, name, func(platform *Platform, name string) int {
		return strings.Compare(platform.Name, name)
	})
}

func (x platformIndex) find(name string) *Platform {
	if index, found := x.search(name); found {
		return x[index]
	}
	return nil
}

func (x *platformIndex) addCell(cell *ledger.Cell) {
	index, found := x.search(cell.Record.Platform)
	if !found {
		*x = slices.Insert(*x, index, &Platform{Name: cell.Record.Platform})
	}
	platform := (*x)[index]
	platform.Cells = append(platform.Cells, cell)
	slices.SortFunc(platform.Cells, func(a, b *ledger.Cell) int { return strings.Compare(a.Record.Name, b.Record.Name) })
}

func (x *platformIndex) removeCell(record *ledgerpb.Cell) {
	index, _ := x.search(record.Platform)
	platform := (*x)[index]
	platform.Cells = slices.DeleteFunc(platform.Cells, func(cell *ledger.Cell) bool { return cell.Record.Name == record.Name })
	if len(platform.Cells) == 0 {
		*x = slices.Delete(*x, index, index+1)
	}
}

// FindPlatformOf returns the platform of the named cell, or nil.
func (m *Manager) FindPlatformOf(cellName string) *Platform { return m.platformsByCell.Get(cellName) }

// ListPlatforms returns the platforms in order of name. The caller does not modify the slice.
func (m *Manager) ListPlatforms() []*Platform { return m.platforms }

// ListCellsOn returns the cells of the named platform, in order of name. The caller does not modify the slice.
func (m *Manager) ListCellsOn(name string) []*ledger.Cell {
	if platform := m.platforms.find(name); platform != nil {
		return platform.Cells
	}
	return nil
}
