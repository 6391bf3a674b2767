package submission

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// maxConcurrentScans bounds the pages in a new home's queue, where each delays the tenants' requests.
const maxConcurrentScans = 3

// SlotMover imports every request ID of the moving slots. Its progress is in
// memory only, so the next leader of shard 0 starts from the beginning.
type SlotMover struct {
	*Router
	// IsLeader reports whether this server leads shard 0.
	IsLeader func() bool
	// EndMove drops the previous slot table from the directory, if the current one still has slotTableVersion.
	EndMove func(ctx context.Context, slotTableVersion uint64) error
	Logger  *slog.Logger

	slotTableVersion uint64
	scans            []*slotScan
}

// slotScan is one pass over a previous home's request IDs, for the slots that leave it.
type slotScan struct {
	source     uint32
	slots      *shardpb.SlotSet
	pageToken  []byte
	isComplete bool
	// hasCopiedCalls is set when the scan passes from the refused calls to the request IDs.
	hasCopiedCalls bool
}

// CopyRequestIDs completes the move in progress, if this server leads shard 0.
func (m *SlotMover) CopyRequestIDs(ctx context.Context) {
	current := m.LoadView()
	if len(current.PreviousSlots) == 0 || !m.IsLeader() {
		return
	}
	if m.scans == nil || m.slotTableVersion != current.SlotTableVersion {
		m.slotTableVersion, m.scans = current.SlotTableVersion, planSlotScans(current)
	}
	if err := m.completeMove(ctx, current); err != nil {
		m.Logger.Info("slot move postponed", "error", err)
		return
	}
	m.scans = nil
}

// planSlotScans returns a scan for each shard that loses a slot.
func planSlotScans(current *directory.View) (scans []*slotScan) {
	for source := range current.ShardCount {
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
func (m *SlotMover) completeMove(ctx context.Context, current *directory.View) error {
	if err := m.ForEach(maxConcurrentScans, func(worker uint32) (err error) {
		for index := int(worker); index < len(m.scans); index += maxConcurrentScans {
			err = cmp.Or(m.resumeScan(ctx, current, m.scans[index]), err)
		}
		return err
	}); err != nil {
		return err
	}
	return m.EndMove(ctx, m.slotTableVersion)
}

func (m *SlotMover) resumeScan(ctx context.Context, current *directory.View, scan *slotScan) error {
	for !scan.isComplete {
		if !m.IsLeader() || m.LoadView().SlotTableVersion != m.slotTableVersion {
			return fmt.Errorf("the server no longer leads the move to slot_table_version=%d", m.slotTableVersion)
		}
		if !scan.hasCopiedCalls {
			nextPageToken, err := m.copyRefusedCalls(ctx, current, scan.source, scan.pageToken)
			if err != nil {
				return fmt.Errorf("copy refused calls from shard %d: %w", scan.source, err)
			}
			scan.pageToken, scan.hasCopiedCalls = nextPageToken, len(nextPageToken) == 0
			continue
		}
		query := &shardpb.Query{Kind: &shardpb.Query_SlotRequests{SlotRequests: scan.slots}, PageSize: shardclient.MaxPageSize, PageToken: scan.pageToken}
		nextPageToken, err := m.importPage(ctx, current, scan.source, query)
		if err != nil {
			return fmt.Errorf("import request IDs from shard %d: %w", scan.source, err)
		}
		scan.pageToken, scan.isComplete = nextPageToken, len(nextPageToken) == 0
	}
	return nil
}
