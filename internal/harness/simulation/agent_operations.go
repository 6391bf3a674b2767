package simulation

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// cellDisk is what a cell keeps across a restart.
type cellDisk struct {
	id      uint64
	objects map[uint64][]*storedVersion
	exits   map[uint64]*ledgerpb.ExitReport
	// schedule is that of core.OperationStoreSchedule, and scheduleClockOffset its ledger time minus the virtual time.
	schedule            *agentpb.ScheduleUpdate
	scheduleClockOffset int64
	isFull              bool
	// isLowOnSpace leaves less room than a job may use. No sync ends before stalledUntil.
	isLowOnSpace bool
	stalledUntil time.Duration
	// rolledBackAt is when an image last replaced the content, or 0.
	rolledBackAt time.Duration
	// erasedVersions lists the copies that rollbacks have removed.
	erasedVersions []versionKey
}

// storedVersion is one cell's copy of a version.
type storedVersion struct {
	content   *ledgerpb.Content
	state     jobState
	isCorrupt bool
	// label is the version's entry in an inventory. A pre-copy has none.
	label *ledgerpb.StoredVersion
}

// findIntactVersion returns the copy of content if it can be read, or nil.
func (d *cellDisk) findIntactVersion(id uint64, content *ledgerpb.Content) *storedVersion {
	for _, version := range d.objects[id] {
		if ledger.CompareVersions(version.content, content) == 0 && !version.isCorrupt {
			return version
		}
	}
	return nil
}

// findVersion returns the last copy of content that was stored, intact or not, or nil.
func (d *cellDisk) findVersion(id uint64, content *ledgerpb.Content) *storedVersion {
	for _, version := range slices.Backward(d.objects[id]) {
		if ledger.CompareVersions(version.content, content) == 0 {
			return version
		}
	}
	return nil
}

// hasConflict reports whether the disk has the version of content with other data, as after a rolled-back cell has reused a granted epoch.
// A real store never replaces such a version (checkpoint.ErrConflict), and a real agent does not take it for content.
func (d *cellDisk) hasConflict(id uint64, content *ledgerpb.Content) bool {
	return slices.ContainsFunc(d.objects[id], func(version *storedVersion) bool {
		return ledger.CompareVersions(version.content, content) == 0 && !bytes.Equal(version.content.ResultTree, content.ResultTree)
	})
}

func (d *cellDisk) listLabels() (labels []*ledgerpb.StoredVersion) {
	for _, version := range slices.Concat(listByKey(d.objects)...) {
		if version.label != nil {
			labels = append(labels, version.label)
		}
	}
	return labels
}

// countMissingBytes returns the part of a version's state that is in no version on the disk.
func (d *cellDisk) countMissingBytes(id uint64, version *storedVersion) int64 {
	missingShare := 1.0
	for _, stored := range d.objects[id] {
		missingShare = min(missingShare, math.Abs(version.state.rewrittenShare-stored.state.rewrittenShare))
	}
	return int64(missingShare * float64(version.content.StateBytes))
}

// sendBytes queues byteCount on the cell's link, and returns the time until they have left.
func (c *cell) sendBytes(byteCount int64) time.Duration {
	now := c.fleet.Now()
	c.linkBusyUntil = max(c.linkBusyUntil, now) + time.Duration(byteCount*int64(time.Second)/c.fleet.linkRate)
	c.bytesSent += byteCount
	return c.linkBusyUntil - now
}

func (c *cell) storeVersion(id uint64, version storedVersion) {
	c.disk.objects[id] = append(c.disk.objects[id], &version)
	c.shard.recordCopy(id, version.content, c.name)
}

// deleteVersions deletes the versions of an object for which isObsolete holds.
func (c *cell) deleteVersions(id uint64, isObsolete func(*ledgerpb.Content) bool) {
	c.disk.objects[id] = slices.DeleteFunc(c.disk.objects[id], func(version *storedVersion) bool {
		if !isObsolete(version.content) {
			return false
		}
		if !version.isCorrupt {
			c.shard.recordDeletion(id, version.content, c.name)
		}
		return true
	})
	if len(c.disk.objects[id]) == 0 {
		delete(c.disk.objects, id)
	}
}

// CancelOperation implements core.Effects.
func (a *agent) CancelOperation(operation *core.Operation) { a.cancelled[operation] = true }

// StartOperation implements core.Effects.
func (a *agent) StartOperation(operation *core.Operation) {
	a.Schedule(a.fleet.DrawDuration(0, a.fleet.operationLatency), func() {
		switch {
		case slices.Contains(syncingOperations, operation.Kind) && a.cell.isDiskStalled():
			a.Schedule(stallPollInterval, func() { a.StartOperation(operation) })
		case a.cancelled[operation] && a.fleet.DrawPercent(50):
			a.completeOperation(operation, core.Result{Status: core.StatusFailed})
		case operation.Kind == core.OperationReplicate:
			a.replicate(operation)
		case operation.Kind == core.OperationSync:
			a.Schedule(a.fleet.syncLatency+1, func() { a.completeOperation(operation, core.Result{}) })
		default:
			a.completeOperation(operation, a.executeOperation(operation))
		}
	})
}

func (a *agent) completeOperation(operation *core.Operation, result core.Result) {
	a.fleet.Logf("%s: operation %d on %d, version %d/%d, cells %v: status %d, %d receipts", a.cell.name, operation.Kind, operation.ID,
		operation.Content.GetEpoch(), operation.Content.GetSequence(), operation.Cells, result.Status, len(result.Receipts))
	delete(a.cancelled, operation)
	a.core.CompleteOperation(a.getTime(), operation, result)
}

func (a *agent) executeOperation(operation *core.Operation) core.Result {
	id := operation.ID
	switch operation.Kind {
	case core.OperationStart:
		return a.startJob(operation)
	case core.OperationCapture:
		if operation.Original != nil {
			return a.copyResult(operation)
		}
		return a.captureJob(operation)
	case core.OperationStop:
		if checker := a.cell.shard.contention; checker != nil && a.jobs[id] != nil {
			checker.checkSaveTime(a.jobs[id])
			checker.checkPowerWait(a.jobs[id])
		}
		delete(a.jobs, id)
	case core.OperationOffer:
		return a.offerHandoff(operation)
	case core.OperationStoreSchedule:
		a.cell.disk.schedule, a.cell.disk.scheduleClockOffset = proto.CloneOf(operation.Schedule), operation.LedgerTime-a.fleet.Now().Milliseconds()
	case core.OperationList:
		return core.Result{Versions: a.cell.disk.listLabels()}
	case core.OperationCheck:
		isStored := slices.ContainsFunc(a.cell.disk.objects[id], func(version *storedVersion) bool {
			return ledger.CompareVersions(version.content, operation.Content) == 0 && (!version.isCorrupt || !operation.Scrub)
		})
		if !isStored || a.cell.disk.hasConflict(id, operation.Content) {
			return core.Result{Status: core.StatusLost}
		}
		a.cell.deleteVersions(id, func(content *ledgerpb.Content) bool {
			return !operation.KeepsVersions && ledger.CompareVersions(content, operation.Content) < 0 && ledger.CompareVersions(content, operation.Retained) != 0
		})
	case core.OperationProbe:
		if a.cell.disk.isFull {
			return core.Result{Status: core.StatusFailed, Message: "no space left on device"}
		}
	case core.OperationFetch:
		return a.fetch(operation)
	case core.OperationDelete:
		a.cell.deleteVersions(id, func(*ledgerpb.Content) bool { return true })
	}
	return core.Result{}
}

func (a *agent) startJob(operation *core.Operation) core.Result {
	started, content := &job{task: operation.Task}, ledger.GetResumePoint(operation.Task).GetContent()
	started.resumeWork = ledger.GetResumePoint(operation.Task).GetWorkDone()
	if a.cell.cannotStartJobs {
		return core.Result{Status: core.StatusFailed, Message: "too many open files"}
	}
	if ledger.HasData(content) {
		version := a.cell.disk.findIntactVersion(operation.ID, content)
		if version == nil || a.cell.disk.hasConflict(operation.ID, content) {
			return core.Result{Status: core.StatusLost}
		}
		started.jobState, started.resumePoint = version.state, version.state
		a.fleet.counters["jobs restored"]++
		if len(ledger.GetPoints(operation.Task)) > 0 {
			a.fleet.counters["jobs restored from a recovery point"]++
		}
	}
	a.jobs[operation.ID] = started
	if checker := a.cell.shard.contention; checker != nil {
		checker.checkRestart(started)
	}
	return core.Result{Content: content}
}

func (a *agent) captureJob(operation *core.Operation) (result core.Result) {
	job, isResult := a.jobs[operation.ID], operation.Purpose == core.PurposeResult
	job.advanceTo(a.fleet.Now())
	if operation.Obsolete != nil {
		a.fleet.counters["points replaced out of contact"]++
		a.Schedule(a.fleet.syncLatency+1, func() { // The agent first syncs the job's record.
			a.cell.deleteVersions(operation.ID, func(content *ledgerpb.Content) bool { return ledger.CompareVersions(content, operation.Obsolete) == 0 })
		})
	}
	if job.hasRun || job.share > 0 {
		job.hasRun, job.stagedOutputs = false, append(job.stagedOutputs, a.stageOutput(&job.jobState))
	}
	if a.cell.disk.isFull {
		return core.Result{Status: core.StatusFailed}
	}
	if operation.HasFailed && a.cell.disk.isLowOnSpace {
		result.SuspectedCellFault = "the disk is low on space"
	}
	lacksOutput := isResult && !operation.HasFailed && job.task.Spec.Exec != nil && a.fleet.DrawPercent(5)
	state, hasFailed := job.jobState, operation.HasFailed || lacksOutput
	switch {
	case hasFailed:
		state, result.UnsavedWork = job.resumePoint, operation.WorkDone-job.resumeWork
	case !isResult && !job.isStateConsistent():
		state = job.resumePoint
		if operation.Purpose != core.PurposePrecopy {
			result.UnsavedWork = operation.WorkDone - job.resumeWork
		}
	case operation.Purpose != core.PurposePrecopy:
		job.resumePoint, job.resumeWork, result.Outputs, job.stagedOutputs = state, operation.WorkDone, job.stagedOutputs, nil
	}
	result.Content = &ledgerpb.Content{Epoch: operation.Content.Epoch, Sequence: operation.Content.Sequence, ResultBytes: 100}
	if !isResult || hasFailed {
		result.Content.StateTree, result.Content.StateBytes = []byte("tree:"+state.lastDigest), operation.Task.Spec.StateBytes
	}
	if lacksOutput {
		result.Failure, result.OutputsAheadCount = "a declared output is missing", 1
		result.Outputs = []*umbrav1.Output{a.stageOutput(&state)}
	}
	result.Content.ResultTree = []byte("tree:" + state.lastDigest)
	if operation.Purpose == core.PurposeHandoff {
		job.handoff = result.Content
	}
	a.cell.storeVersion(operation.ID, storedVersion{content: result.Content, state: state, label: newLabel(operation, result)})
	if checker := a.cell.shard.contention; checker != nil {
		checker.savedRunTimes[getVersionKey(operation.ID, result.Content)] = state.runTime
	}
	return result
}

// newLabel returns the label of the version that capture has stored with result, or nil for a pre-copy.
func newLabel(capture *core.Operation, result core.Result) *ledgerpb.StoredVersion {
	if capture.Purpose == core.PurposePrecopy {
		return nil
	}
	exit := proto.CloneOf(capture.Exit)
	if exit != nil {
		exit.Failure, exit.SuspectsCell = cmp.Or(exit.Failure, result.Failure), result.SuspectedCellFault != ""
	}
	return &ledgerpb.StoredVersion{
		ObjectId: capture.ID, Tenant: capture.Task.Tenant, RequestId: capture.Task.RequestId, Exit: exit, FailedDependencyMask: ledger.EncodeFailedDependencies(capture.Task.Spec),
		Checkpoint: &ledgerpb.Checkpoint{
			Content: result.Content, WorkDone: capture.WorkDone - result.UnsavedWork, OutputCount: capture.OutputCount + uint64(len(result.Outputs)), OutputsAheadCount: result.OutputsAheadCount,
			Ancestry: capture.Ancestry, NewOutputs: capture.ListLabelOutputs(result.Outputs),
		},
	}
}

// stageOutput returns the output that follows the last one of state, and records it there.
func (a *agent) stageOutput(state *jobState) *umbrav1.Output {
	output := &umbrav1.Output{Name: state.lastDigest, Digest: fmt.Sprintf("%016x", a.fleet.Random.Uint64())}
	a.cell.shard.stagedOutputs[output.Digest] = output
	state.lastDigest = output.Digest
	return output
}

// findReachableAgent returns the named cell's agent if it can exchange data with this one.
func (a *agent) findReachableAgent(name string) *agent {
	peer, network := a.fleet.findCell(name).agent, a.fleet.network
	if !a.IsAlive() || !peer.IsAlive() || peer.IsPaused() || network.IsBlocked(a.cell.name, name) || network.IsBlocked(name, a.cell.name) ||
		network.IsInGap(a.cell.name, name) {
		return nil
	}
	return peer
}

func (a *agent) fetch(operation *core.Operation) core.Result {
	for _, name := range operation.Cells {
		peer := a.findReachableAgent(name)
		if peer == nil || a.cell.disk.isFull || !peer.core.MayRead(operation.ID, a.cell.name) {
			continue
		}
		if version := peer.cell.disk.findIntactVersion(operation.ID, operation.Content); version != nil {
			if peer.cell.disk.hasConflict(operation.ID, operation.Content) || a.cell.disk.hasConflict(operation.ID, version.content) {
				continue
			}
			a.cell.storeVersion(operation.ID, *version)
			a.fleet.counters["copies repaired"]++
			return core.Result{}
		}
		peer.Run(func() { peer.core.SuspectObject(operation.ID) })
	}
	return core.Result{Status: core.StatusFailed}
}

// replicate pushes a version to every cell of the chain. Each receipt may arrive in
// time or not, independently of whether the copy was stored.
func (a *agent) replicate(operation *core.Operation) {
	version := a.cell.disk.findIntactVersion(operation.ID, operation.Content)
	if version == nil {
		a.completeOperation(operation, core.Result{Status: core.StatusLost})
		return
	}
	result := &core.Result{}
	for _, name := range operation.Cells {
		result.BytesSent = max(result.BytesSent, a.fleet.findCell(name).disk.countMissingBytes(operation.ID, version))
	}
	linkDuration := a.cell.sendBytes(result.BytesSent)
	var chainDuration time.Duration
	for _, name := range operation.Cells {
		crosslinkDuration, _ := a.fleet.network.CrossLinks(a.cell.name, name, result.BytesSent)
		duration := max(linkDuration, crosslinkDuration) + a.fleet.DrawDuration(0, a.fleet.operationLatency)
		chainDuration = max(chainDuration, duration)
		if peer := a.findReachableAgent(name); peer != nil {
			peer.Run(func() {
				peer.core.ApplyPeerRecord(peer.getTime(), operation.Object)
				peer.receivePush(a, operation.ID, *version, duration, result)
			})
		}
	}
	isStalled := func() bool {
		return !a.cancelled[operation] && slices.ContainsFunc(operation.Cells, func(name string) bool {
			return a.fleet.findCell(name).isDiskStalled() && a.findReachableAgent(name) != nil
		})
	}
	a.scheduleAfterStall(chainDuration+a.fleet.network.Latency, isStalled, func() { a.completeOperation(operation, *result) })
}

func (a *agent) receivePush(source *agent, id uint64, version storedVersion, duration time.Duration, result *core.Result) {
	grant := a.core.BeginPush(id, source.cell.name)
	if grant == 0 {
		return
	}
	a.scheduleAfterStall(duration, a.cell.isDiskStalled, func() {
		defer a.core.EndPush(id)
		if a.cell.disk.isFull || a.cell.dropsPushes || source.cell.corruptsPushes || source.findReachableAgent(a.cell.name) == nil {
			a.core.SuspectDisk()
			return
		}
		if a.cell.disk.hasConflict(id, version.content) {
			a.fleet.counters["conflicting pushes refused"]++
			return
		}
		a.cell.storeVersion(id, version)
		a.core.RecordReceived(id, version.content)
		result.Receipts = append(slices.Clip(result.Receipts), &ledgerpb.Receipt{Cell: a.cell.name, Grant: grant})
	})
}
