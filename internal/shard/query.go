package shard

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/quota"
	"github.com/kobalt-orbital/umbra/internal/planner/telemetry"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
	"github.com/kobalt-orbital/umbra/internal/store"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

const (
	defaultPageSize = 100
	maxPageSize     = 1000
)

// Query runs a linearizable read. The part that needs live records runs on the
// core's goroutine, and the part that needs the store on the caller's.
func (r *Replica) Query(ctx context.Context, query *shardpb.Query) (*shardpb.QueryResult, error) {
	page := store.Page{Size: min(cmp.Or(max(0, int(query.PageSize)), defaultPageSize), maxPageSize), Token: query.PageToken}
	result := &shardpb.QueryResult{}
	isComplete := false
	done := make(chan error, 1)
	err := r.postAndWait(ctx, func() {
		r.core.Read(func(state *ledger.State, now int64) {
			result.Sequence = state.Sequence()
			result.Time = now
			result.SlotFence = state.SlotFence()
			result.Reconciling, result.PendingRestoreTime = state.IsReconciling(), state.GetPendingRestoreTime()
			isComplete = r.core.queryState(query, page, result)
		}, func(err error) { done <- err })
	}, done)
	if err == nil && !isComplete {
		err = r.store.WaitUntilWritten(ctx, result.Sequence)
		if err == nil {
			err = queryStore(r.store, query, page, result)
		}
	}
	if err != nil {
		return nil, r.convertStoreError(err)
	}
	return result, nil
}

// queryState fills in result from the live records, and reports whether it is complete.
func (c *Core) queryState(query *shardpb.Query, page store.Page, result *shardpb.QueryResult) bool {
	state := c.state
	switch kind := query.Kind.(type) {
	case nil:
		pressure := c.planner.MeasurePressure(result.Time)
		result.PressurePermille, result.MaxCellPower = pressure.Permille, pressure.MaxCellPower
		result.CellClasses = c.planner.ListCellClasses(result.Time)
		result.HasSchedulableCell = pressure.MaxCellPower > 0
		result.ExpiryCutoff = state.ComputeRetention(result.Time).ComputeCutoffs().Output
	case *shardpb.Query_FeedAfter:
		result.LedgerId = state.GetLedgerID()
		return false
	case *shardpb.Query_Task:
		task := state.FindTask(kind.Task.GetTenant(), kind.Task.GetRequestId())
		if task == nil {
			return false
		}
		result.Tasks = append(result.Tasks, task)
		result.Objects = appendIfPresent(result.Objects, state.Object(task.Id))
	case *shardpb.Query_Cell:
		if cell := state.Cell(kind.Cell); cell != nil {
			addCellDetails(cell, result)
			c.countDisconnectedCopies(result.Cells)
			addPresentGaps(state, result)
		}
	case *shardpb.Query_CellRecord:
		if cell := state.Cell(kind.CellRecord); cell != nil {
			result.Cells = append(result.Cells, &shardpb.CellSummary{Record: cell.Record})
		}
	case *shardpb.Query_Cells:
		result.GapStart, result.GapEnd, _ = state.GetNextGap(kind.Cells, result.Time)
		listCells(state, kind.Cells, query.IncludeJobs, page, result)
		c.countDisconnectedCopies(result.Cells)
		addPresentGaps(state, result)
	case *shardpb.Query_Tasks:
		// The store has no index of cells, so it gets the candidates.
		if cell := state.Cell(kind.Tasks.GetCell()); cell != nil && isListOfCell(kind.Tasks) {
			result.Tasks = slices.Collect(cell.Tasks())
		}
		return false
	case *shardpb.Query_Object:
		addObject(state, state.Object(kind.Object), result)
	case *shardpb.Query_Arrivals:
		result.Objects = state.ListArrivals(kind.Arrivals.GetTenant(), kind.Arrivals.GetSequence(), page.Size)
	case *shardpb.Query_Artifact:
		addObject(state, state.FindArtifact(kind.Artifact.GetTenant(), kind.Artifact.GetName()), result)
	case *shardpb.Query_Settings:
		for setting := range state.Settings(max(kind.Settings, string(page.Token))) {
			if !strings.HasPrefix(setting.Key, kind.Settings) {
				break
			}
			// Without a page size, the caller expects every setting at once.
			if query.PageSize > 0 && len(result.Settings) == page.Size {
				result.NextPageToken = []byte(setting.Key)
				break
			}
			result.Settings = append(result.Settings, setting)
		}
	case *shardpb.Query_RefusedCalls:
		result.RefusedCalls, result.NextPageToken = c.planner.GetCallLog().ListRefusedCalls(page.Token, page.Size)
	case *shardpb.Query_Policy:
		result.Policy = state.Policy()
	case *shardpb.Query_QuotaReport:
		result.QuotaReport = c.planner.ReportQuota(result.Time, kind.QuotaReport)
	case *shardpb.Query_QuotaLimitedTenants:
		result.QuotaLimitedTenants = c.planner.ListQuotaLimitedTenants()
	case *shardpb.Query_Account:
		result.QuotaReport = quota.NewReport(state, kind.Account)
		return kind.Account == ""
	default:
		return false
	}
	return true
}

func queryStore(records *store.Store, query *shardpb.Query, page store.Page, result *shardpb.QueryResult) (err error) {
	switch kind := query.Kind.(type) {
	case *shardpb.Query_FeedAfter:
		result.FeedBatches, result.FeedSequence, err = records.ReadFeedBatches(kind.FeedAfter)
	case *shardpb.Query_Task:
		task, err := addStoredTask(records, kind.Task, result)
		if task == nil {
			return err
		}
		object, err := records.FindObject(task.Id)
		result.Objects = appendIfPresent(result.Objects, object)
		return err
	case *shardpb.Query_Decisions:
		task, err := addStoredTask(records, kind.Decisions, result)
		if task != nil {
			result.Decisions, err = records.ListDecisions(task)
		}
		return err
	case *shardpb.Query_Tasks:
		if isListOfCell(kind.Tasks) {
			result.Tasks, result.NextPageToken, err = records.ListTasksAmong(result.Tasks, kind.Tasks, page)
		} else {
			result.Tasks, result.NextPageToken, err = records.ListTasks(kind.Tasks, page)
		}
	case *shardpb.Query_ReplacedTasks:
		result.Tasks, result.NextPageToken, err = records.ListReplacedTasks(kind.ReplacedTasks, page)
	case *shardpb.Query_Requests:
		result.Tasks, err = records.FindRequests(kind.Requests.GetKeys())
	case *shardpb.Query_SlotRequests:
		result.Tasks, result.NextPageToken, err = records.ListSlotRequests(kind.SlotRequests.GetIsMember(), page)
	case *shardpb.Query_Artifacts:
		result.Objects, result.NextPageToken, err = records.ListArtifacts(kind.Artifacts, page)
	case *shardpb.Query_Quotas:
		result.Quotas, result.NextPageToken, err = records.ListQuotas(kind.Quotas, page)
	case *shardpb.Query_Usage:
		result.Usage, result.NextPageToken, err = records.ListUsage(kind.Usage, page)
	case *shardpb.Query_Account:
		result.Usage, _, err = records.ListUsage(kind.Account, store.Page{Size: 1})
	case *shardpb.Query_Audit:
		result.Audit, result.NextPageToken, err = records.ListAudit(kind.Audit, page)
	}
	return err
}

// isListOfCell reports whether filter selects only tasks that ledger.Cell.Tasks yields for one cell.
func isListOfCell(filter *storepb.TaskFilter) bool {
	return filter.GetCell() != "" && store.IsOnlyUnfinished(filter)
}

func addStoredTask(records *store.Store, key *ledgerpb.TaskKey, result *shardpb.QueryResult) (*ledgerpb.Task, error) {
	task, err := records.FindTask(store.RequestKey{Tenant: key.GetTenant(), RequestID: key.GetRequestId()})
	result.Tasks = appendIfPresent(result.Tasks, task)
	return task, err
}

func appendIfPresent[R any](records []*R, record *R) []*R {
	if record == nil {
		return records
	}
	return append(records, record)
}

func addObject(state *ledger.State, object *ledgerpb.Object, result *shardpb.QueryResult) {
	result.Objects = appendIfPresent(result.Objects, object)
	for _, replica := range object.GetReplicas() {
		result.Cells = append(result.Cells, summarizeCell(state.Cell(replica.Cell), result.Time, 1))
	}
	for _, logs := range object.GetUnsavedLogs() {
		if cell := state.Cell(logs.Cell); cell != nil {
			result.Cells = append(result.Cells, summarizeCell(cell, result.Time, 1))
		}
	}
}

func addCellDetails(cell *ledger.Cell, result *shardpb.QueryResult) {
	result.Cells = append(result.Cells, summarizeCell(cell, result.Time, len(cell.Timeline.Steps(result.Time))))
	for task := range cell.Tasks() {
		// The specs of one cell can exceed a message.
		result.Tasks = append(result.Tasks, ledger.ReplaceSpec(task, &ledgerpb.Spec{}))
	}
	addJobTotals(result.Cells[0], cell, result.Time)
	for object := range cell.Objects() {
		result.Objects = append(result.Objects, object)
	}
}

// listCells adds one page of cells. The token is the name of the first.
func listCells(state *ledger.State, platform string, includesJobs bool, page store.Page, result *shardpb.QueryResult) {
	// A page reads at most about this many tasks, which holds the loop for a millisecond or two.
	const maxPageTasks = 2000
	taskCount := 0
	for cell := range state.Cells(string(page.Token)) {
		if platform != "" && cell.Record.Platform != platform {
			continue
		}
		if len(result.Cells) == page.Size || taskCount >= maxPageTasks {
			result.NextPageToken = []byte(cell.Record.Name)
			return
		}
		summary := summarizeCell(cell, result.Time, 1)
		if includesJobs {
			taskCount += addJobTotals(summary, cell, result.Time)
			summary.Record = omitForecast(cell.Record, result.Time)
		}
		result.Cells = append(result.Cells, summary)
	}
}

// omitForecast returns a copy of record with only the limit at now. The rest is most of its size, and no total needs it.
func omitForecast(record *ledgerpb.Cell, now int64) *ledgerpb.Cell {
	if len(record.Limits) < 2 {
		return record
	}
	index := telemetry.FindLimitIndex(record.Limits, now)
	return telemetry.ReplaceLimits(record, record.Limits[index:index+1])
}

// countDisconnectedCopies counts as missing every copy on a cell that has no session. Its disk
// may have been replaced, which the ledger learns only seconds later.
func (c *Core) countDisconnectedCopies(summaries []*shardpb.CellSummary) {
	for _, summary := range summaries {
		if session := c.cellSessions[summary.Record.Name]; session == nil || !c.isOpen(session) {
			summary.MissingCopyCount = uint32(c.state.Cell(summary.Record.Name).NeededCopyCount())
		}
	}
}

// addJobTotals adds the totals of the cell's instances to summary, and returns how many tasks that has read.
func addJobTotals(summary *shardpb.CellSummary, cell *ledger.Cell, now int64) int {
	totals, readCount := cell.SumJobs(now)
	summary.SlowedJobCount, summary.CellRiskWork, summary.PlatformRiskWork = totals.SlowedCount, totals.CellRiskWork, totals.PlatformRiskWork
	return readCount
}

// summarizeCell copies the cell's totals, and stepCount steps of its timeline from now.
func summarizeCell(cell *ledger.Cell, now int64, stepCount int) *shardpb.CellSummary {
	summary := &shardpb.CellSummary{
		Record:           cell.Record,
		JobCount:         uint32(cell.JobCount),
		MoveCount:        uint32(cell.MoveCount),
		MissingCopyCount: uint32(cell.MissingCopyCount()),
		ObjectCount:      uint32(cell.ObjectCount()),
		ReservedStorage:  cell.ReservedStorage,
		ReservedDevices:  cell.ReservedDevices,
		ReservedMemory:   cell.ReservedMemory,
	}
	for _, step := range cell.Timeline.Steps(now)[:stepCount] {
		summary.Timeline = append(summary.Timeline, &shardpb.TimelineStep{
			Start:      max(step.Start, now),
			PowerLimit: step.Limit.Power, HeatLimit: step.Limit.Heat,
			ReservedPower: step.Reserved.Power, ReservedHeat: step.Reserved.Heat,
		})
	}
	return summary
}
