package server

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// maxConcurrentScans bounds the pages in a new home's queue, where each delays the tenants' requests.
const maxConcurrentScans = 3

// slotMover imports every request ID of the moving slots. Its progress is in
// memory only, so the next leader of shard 0 starts from the beginning.
type slotMover struct {
	*Server
	slotTableVersion uint64
	scans            []*slotScan
}

// slotScan is one pass over a previous home's request IDs, for the slots that leave it.
type slotScan struct {
	source     uint32
	slots      *shardpb.SlotSet
	pageToken  []byte
	isComplete bool
}

func (m *slotMover) copyRequestIDs(ctx context.Context) {
	current := m.loadView()
	if len(current.PreviousSlots) == 0 || m.listLedGroups()[0] == nil {
		return
	}
	if m.scans == nil || m.slotTableVersion != current.SlotTableVersion {
		m.slotTableVersion, m.scans = current.SlotTableVersion, planSlotScans(current)
	}
	if err := m.completeMove(ctx, current); err != nil {
		m.logger.Info("slot move postponed", "error", err)
		return
	}
	m.scans = nil
}

// planSlotScans returns a scan for each shard that loses a slot.
func planSlotScans(current *view) (scans []*slotScan) {
	for source := range current.shardCount {
		isLeaving := make([]bool, len(current.Slots))
		for index := range current.Slots {
			homes := current.GetSlotHomes(index)
			isLeaving[index] = homes.IsMoving() && homes.Previous == source
		}
		if slices.Contains(isLeaving, true) {
			scans = append(scans, &slotScan{source: source, slots: &shardpb.SlotSet{IsMember: isLeaving}})
		}
	}
	return scans
}

// completeMove resumes the scans, and ends the move once all are complete.
func (m *slotMover) completeMove(ctx context.Context, current *view) error {
	var scans errgroup.Group
	scans.SetLimit(maxConcurrentScans)
	for _, scan := range m.scans {
		scans.Go(func() error { return m.resumeScan(ctx, current, scan) })
	}
	if err := scans.Wait(); err != nil {
		return err
	}
	_, err := m.updateDirectory(ctx, nil, func(edited directory.Directory) error {
		if edited.SlotTableVersion == m.slotTableVersion {
			edited.PreviousSlots = nil
		}
		return nil
	})
	return err
}

func (m *slotMover) resumeScan(ctx context.Context, current *view, scan *slotScan) error {
	for !scan.isComplete {
		if m.listLedGroups()[0] == nil || m.loadView().SlotTableVersion != m.slotTableVersion {
			return fmt.Errorf("server %s no longer leads the move to slot_table_version=%d", m.name, m.slotTableVersion)
		}
		query := &shardpb.Query{Kind: &shardpb.Query_SlotRequests{SlotRequests: scan.slots}, PageSize: maxPageSize, PageToken: scan.pageToken}
		nextPageToken, err := m.importPage(ctx, current, scan.source, query)
		if err != nil {
			return fmt.Errorf("import request IDs from shard %d: %w", scan.source, err)
		}
		scan.pageToken, scan.isComplete = nextPageToken, len(nextPageToken) == 0
	}
	return nil
}
