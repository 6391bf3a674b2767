package core

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// A holder serves a result only once its own schedule names the fetching cell. So a fetch that fails within
// fetchFailureTimeout is repeated after resultFetchDelay, and after maxResultFetches the inventory omits the result.
const (
	maxResultFetches = 5
	resultFetchDelay = 1_000
	// The restore waits for each fetch in turn. So the inventory also omits the other results of the holders that have failed, and all after maxFailedResults.
	maxFailedResults = 3
)

// hasFencedResult reports whether the job has exited under a fenced epoch, and its task or a restore's inventory waits for the capture of its result.
func (c *Cell) hasFencedResult(j *job) bool {
	if j.phase != phaseExited || c.isCurrent(j) || j.commit.isCaptured {
		return false
	}
	return c.keepsResult(j) ||
		c.inventory.state == ledgerpb.Reconciliation_RECONCILIATION_INVENTORY_DUE && j.origin.Spec.Exec != nil && j.hasEnded && j.retry.failureCount == 0
}

// captureFencedResult begins that capture, for which the schedule may have neither the task nor its object.
func (c *Cell) captureFencedResult(j *job) {
	c.updateDemand(j)
	o := c.getObject(j.id)
	if j.operation != nil || o.isDeleting() || !c.isDue(j, j.retry.retryAt) {
		return
	}
	o.markStored()
	j.lastSequence++
	j.commit.content, j.commit.workDone = &ledgerpb.Content{Epoch: j.epoch, Sequence: j.lastSequence}, j.exit.WorkDone
	operation := j.describeCapture()
	operation.Task = j.origin
	c.startJobOperation(j, operation)
}

func (c *Cell) completeFencedCapture(j *job, result Result) {
	if result.Status == StatusOK {
		c.completeCapture(j, result)
	} else {
		j.retry.recordFailure(c.now)
	}
}

// startResultFetch begins to fetch a result that the inventory is to list, and reports whether there is one.
func (c *Cell) startResultFetch() bool {
	v := &c.inventory
	for _, o := range c.store.objects {
		content := o.replica.GetFetchingResult()
		if content == nil || v.resultFetchCounts[o.id] >= maxResultFetches || v.failedResultCount >= maxFailedResults {
			continue
		}
		holders := c.listHolders(o, func(replica *ledgerpb.Replica) bool {
			return replica.FetchingResult == nil && !slices.Contains(v.failedHolders, replica.Cell)
		})
		// Like a push, the fetch counts as a reception, and delays a deletion of the object.
		if len(holders) == 0 || c.BeginPush(o.id, c.config.Name) == 0 {
			continue
		}
		v.resultFetchCounts[o.id]++
		v.resultFetchStartedAt = c.now
		v.resultFetch = &Operation{
			Kind: OperationFetch, ID: o.id, Content: content, Purpose: PurposeResult, DataBytes: o.record.ReservedBytes, KeepsVersions: true,
			Cells: holders,
		}
		c.startOperation(v.resultFetch)
		return true
	}
	return false
}

func (c *Cell) completeResultFetch(result Result) {
	v := &c.inventory
	c.EndPush(v.resultFetch.ID)
	switch id := v.resultFetch.ID; {
	case result.Status == StatusOK:
		v.resultFetchCounts[id] = maxResultFetches
	case c.now-v.resultFetchStartedAt >= fetchFailureTimeout || v.resultFetchCounts[id] >= maxResultFetches:
		v.resultFetchCounts[id] = maxResultFetches
		v.failedResultCount, v.failedHolders = v.failedResultCount+1, append(v.failedHolders, v.resultFetch.Cells...)
	default:
		v.retry.retryAt = c.now + resultFetchDelay
	}
	v.resultFetch = nil
}
