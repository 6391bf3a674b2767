package planner

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/placement"
)

// relocationProbeCount is how many cells must be able to host a job before it is relocated.
const relocationProbeCount = 4

// relocations decides whether the fleet can absorb more relocated jobs.
//
// Small jobs spread over all cells, so a task that needs most of one finds no
// cell that drains in time. It takes the profiles of small jobs that are quick to
// move, and other cells pull those ahead of every waiting task. That is safe only
// while load is free, or exits free plenty of it.
type relocations struct {
	// freedPower sums the exits of the second exitSecond, and lastFreedPower those of the second before.
	exitSecond, freedPower, lastFreedPower int64
}

func (r *relocations) observeExit(now, power int64) {
	r.advanceTo(now)
	r.freedPower += power
}

func (r *relocations) advanceTo(now int64) {
	switch second := now / 1000; {
	case second == r.exitSecond+1:
		*r = relocations{exitSecond: second, lastFreedPower: r.freedPower}
	case second > r.exitSecond:
		*r = relocations{exitSecond: second}
	}
}

// computeRelocatablePower returns how much power of jobs that are relocated for incoming other cells are expected to pull in time.
func (p *Planner) computeRelocatablePower(now int64, incoming *ledgerpb.Task) int64 {
	p.relocations.advanceTo(now)
	index, jobPower := &p.fleet.all.byFreeLoad, incoming.Spec.Power/minRelocationRatio
	// One of the cells with free load may be the one that incoming takes.
	cellCount := -1
	for bucket := index.FindNext(placement.GetBucket(jobPower) + 1); bucket < placement.BucketCount; bucket = index.FindNext(bucket + 1) {
		cellCount += len(index.ListCells(bucket))
	}
	return int64(max(0, cellCount))*jobPower + p.relocations.lastFreedPower
}

// isRelocatable reports whether a running task may lose its profile to incoming, in the expectation that another cell pulls it.
// computeRelocatablePower counts every cell, so the job must be one that any of them can run.
func (p *Planner) isRelocatable(now int64, task, incoming *ledgerpb.Task) bool {
	spec := task.Spec
	isMovable := len(spec.Platforms) == 0 && !spec.ForbidSuspension && task.Move == nil && spec.StopGracePeriod == 0
	if !isMovable || spec.Power*minRelocationRatio > incoming.Spec.Power || lifecycle.EstimateLostWork(now, task, lifecycle.InterruptionMove) > 0 {
		return false
	}
	expiry := spec.Deadline - max(lifecycle.RejectionMargin, lifecycle.ComputeRemainingWork(now, task)/spec.Power+p.margins.ComputeFinishMargin(task))
	_, exceedsQuota := p.getTenant(task.Tenant).quota.FindExcess(task, getQuotaPriority(task), ledger.QuotaAmount{}.Minus(ledger.GetReservedQuota(task)))
	return now+minRelocationSlack+p.margins.EstimateHandoffTime(spec) < expiry && !exceedsQuota && p.fleet.findSelection(spec) == nil && p.fitsEmptiestCells(task) &&
		p.replicas.EstimateTransferTime(task.Cell, ledger.EstimateStateBytes(task)+ledger.SumInputBytes(spec)) <= maxRelocationWireTime
}

// fitsEmptiestCells reports whether each of the relocationProbeCount other cells with the most free load can host the task's job, and has its footprint vacant.
func (p *Planner) fitsEmptiestCells(task *ledgerpb.Task) bool {
	index, count := &p.fleet.all.byFreeLoad, 0
	for bucket := index.FindPrevious(placement.BucketCount - 1); bucket >= 0; bucket = index.FindPrevious(bucket - 1) {
		for _, cell := range index.ListCells(bucket) {
			if cell.name == task.Cell {
				continue
			}
			if _, isBlocked := p.checkHost(task, cell); isBlocked || !p.computeFootprint(task, cell).FitsIn(cell.GetAdmissibleFootprint()) {
				return false
			}
			if count++; count == relocationProbeCount {
				return true
			}
		}
	}
	return count > 0
}
