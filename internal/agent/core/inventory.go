package core

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// maxInventoryPartLength bounds each list in one InventoryReport.
const maxInventoryPartLength = 1000

// inventory tells the planner what the cell stores, after the ledger was restored
// from a backup. The disk may then be ahead of the ledger, so nothing is deleted
// until the cell's record says that reconciliation is over.
type inventory struct {
	state     ledgerpb.Reconciliation
	isListing bool
	isListed  bool
	// unreported lists the versions that no answered report has named.
	unreported         []*ledgerpb.StoredVersion
	unreportedNotices  []*ledgerpb.TaskNotice
	unreportedDiscards []*ledgerpb.DiscardedInstance
	// reportNumber is that of the part that awaits its result, or 0.
	reportNumber uint64
	retry        backoff
	// fencedInstances has an entry without trees for each instance whose logs the cell has kept during the reconciliation.
	fencedInstances []*ledgerpb.StoredVersion
	// resultFetch is the fetch of a Replica.FetchingResult that is in progress, or nil.
	resultFetch          *Operation
	resultFetchStartedAt int64
	// resultFetchCounts counts those fetches by object id. The last one raises the count to maxResultFetches.
	resultFetchCounts map[uint64]int
	// failedResultCount counts the results whose last fetch has failed, and failedHolders has their holders.
	failedResultCount int
	failedHolders     []string
}

func (c *Cell) isReconciling() bool {
	return c.inventory.state != ledgerpb.Reconciliation_RECONCILIATION_NONE
}

func (c *Cell) setReconciliation(state ledgerpb.Reconciliation) {
	wasReconciling := c.isReconciling()
	if state != c.inventory.state {
		c.inventory = inventory{state: state, isListing: c.inventory.isListing, resultFetch: c.inventory.resultFetch, resultFetchCounts: map[uint64]int{}}
	}
	if wasReconciling && !c.isReconciling() {
		for _, o := range c.store.objects {
			c.invalidateCheck(o)
		}
	}
}

// advanceInventory returns the time at which it must be called again.
func (c *Cell) advanceInventory() (wakeAt int64) {
	v := &c.inventory
	switch {
	case v.state != ledgerpb.Reconciliation_RECONCILIATION_INVENTORY_DUE || !c.isSynchronized || v.isListing || v.reportNumber != 0:
	case !c.sensor.isKnown || v.resultFetch != nil:
	case c.now < v.retry.retryAt:
		return v.retry.retryAt
	case !v.isListed && slices.ContainsFunc(c.jobs.all, func(j *job) bool {
		return j.task == nil && j.hasUnsavedLogs || c.hasFencedResult(j) || c.isOfferUnanswered(j) || j.claim != nil && j.isLive()
	}):
		// The instance is being stopped, and then joins fencedInstances. One under a claim saves points until that is refused.
	case !v.isListed && c.startResultFetch():
	case !v.isListed:
		v.isListing = true
		c.startOperation(&Operation{Kind: OperationList})
	default:
		v.reportNumber = c.sendReport(&ledgerpb.Report{Kind: &ledgerpb.Report_Inventory{
			Inventory: &ledgerpb.InventoryReport{
				Versions: v.unreported[:v.countVersionsInPart()], Notices: getFirstPart(v.unreportedNotices), DiscardedInstances: getFirstPart(v.unreportedDiscards),
				IsLast: v.isLastPart(), SensedLimit: &ledgerpb.LimitStep{Power: c.budget.reading.Power, Heat: c.budget.reading.Heat},
				PreviousRecord: c.history.record, PreviousCellCount: c.history.shardCellCount, CellCountTime: c.history.cellCountTime,
				DispatchedInstances: c.history.dispatchedInstances,
			},
		}})
	}
	return Never
}

func getFirstPart[Item any](items []Item) []Item {
	return items[:min(len(items), maxInventoryPartLength)]
}

func dropFirstPart[Item any](items []Item) []Item { return items[len(getFirstPart(items)):] }

func (v *inventory) isLastPart() bool {
	return v.countVersionsInPart() == len(v.unreported) && max(len(v.unreportedNotices), len(v.unreportedDiscards)) <= maxInventoryPartLength
}

// countVersionsInPart returns how many of the unreported versions the next part has. Each listed output counts like a version.
func (v *inventory) countVersionsInPart() int {
	length := 0
	for index, version := range v.unreported {
		if length += 1 + len(version.GetCheckpoint().GetNewOutputs()); length > maxInventoryPartLength {
			return index
		}
	}
	return len(v.unreported)
}

func (c *Cell) completeListing(result Result) {
	v := &c.inventory
	v.isListing = false
	v.isListed = result.Status == StatusOK
	v.unreported = slices.Concat(result.Versions, v.fencedInstances)
	c.history.markAcknowledgedVersions(v.unreported)
	v.unreportedNotices, v.unreportedDiscards = c.history.notices, c.history.discardedInstances
	if !v.isListed {
		v.retry.recordFailure(c.now)
	}
}

// completeInventoryPart moves on to the next part. The whole inventory is repeated
// if a part was not accepted, or if the record still asks for it after the last.
func (c *Cell) completeInventoryPart(isAccepted bool) {
	v := &c.inventory
	v.reportNumber = 0
	if isAccepted && !v.isLastPart() {
		v.unreported, v.unreportedNotices, v.unreportedDiscards = v.unreported[v.countVersionsInPart():], dropFirstPart(v.unreportedNotices), dropFirstPart(v.unreportedDiscards)
		return
	}
	v.isListed, v.unreported, v.unreportedNotices, v.unreportedDiscards = false, nil, nil, nil
	v.retry.recordFailure(c.now)
}

// listFencedInstance adds the instance that task has started to the inventory.
func (c *Cell) listFencedInstance(task *ledgerpb.Task) {
	c.inventory.fencedInstances = append(c.inventory.fencedInstances, &ledgerpb.StoredVersion{
		ObjectId: task.Id, Tenant: task.Tenant, RequestId: task.RequestId, Checkpoint: &ledgerpb.Checkpoint{Content: &ledgerpb.Content{Epoch: task.Epoch}},
	})
}
