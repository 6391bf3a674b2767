package server

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/admission"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/convert"
	"github.com/kobalt-orbital/umbra/internal/server/router"
	"github.com/kobalt-orbital/umbra/internal/server/submission"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

// taskService continues in submit.go, routes.go and watch.go.
type taskService struct {
	umbrav1.UnimplementedTaskServiceServer
	*dataRelay
	*ledgerClock
	submissionPool *admission.Pool[string]
	callsInFlight  *atomic.Int64
	isDraining     *atomic.Bool
	router         *router.Router
}

// PlanTask asks the shard of the task's group, or else an eligible shard with a low deferral rate, since a plan has no request ID and so no home.
func (s *taskService) PlanTask(ctx context.Context, request *umbrav1.PlanTaskRequest) (*umbrav1.PlanTaskResponse, error) {
	tenant, err := getCaller(ctx).resolveTenant(request.Tenant)
	if err != nil {
		return nil, err
	}
	spec, err := convert.ToLedgerSpec(request.Spec)
	if err != nil {
		return nil, err
	}
	if err := s.measureInputs(ctx, tenant, spec); err != nil {
		return nil, err
	}
	result, err := s.submissions.PlanSubmission(ctx, &ledgerpb.SubmitCommand{Tenant: tenant, Spec: spec})
	if err != nil {
		return nil, err
	}
	return &umbrav1.PlanTaskResponse{Decision: convertUncommittedDecision(result.Task), Reservation: convert.ToAPISegments(result.Task.Reservation)}, nil
}

// convertUncommittedDecision converts a decision that was never committed, and so has no version.
func convertUncommittedDecision(task *ledgerpb.Task) *umbrav1.Decision {
	decision := convert.ToAPIDecision(task.Decision)
	decision.Version = 0
	return decision
}

func (s *taskService) GetTask(ctx context.Context, request *umbrav1.GetTaskRequest) (*umbrav1.GetTaskResponse, error) {
	key, err := getCaller(ctx).resolveTaskKey(request.Tenant, request.RequestId)
	if err != nil {
		return nil, err
	}
	result, _, err := s.submissions.QueryTask(ctx, key, &shardpb.Query{Kind: &shardpb.Query_Task{Task: key}})
	if err != nil {
		return nil, err
	}
	task, err := s.convertTask(getCaller(ctx), result.Tasks[0], result.Time)
	return &umbrav1.GetTaskResponse{Task: task}, err
}

func (s *taskService) ExplainTask(ctx context.Context, request *umbrav1.ExplainTaskRequest) (*umbrav1.ExplainTaskResponse, error) {
	key, err := getCaller(ctx).resolveTaskKey(request.Tenant, request.RequestId)
	if err != nil {
		return nil, err
	}
	committed, shard, err := s.submissions.QueryTask(ctx, key, &shardpb.Query{Kind: &shardpb.Query_Task{Task: key}})
	if err != nil {
		return nil, err
	}
	response := &umbrav1.ExplainTaskResponse{Outlook: convertUncommittedDecision(committed.Tasks[0])}
	for _, object := range committed.Objects {
		for _, replica := range object.Replicas {
			if replica.Verified {
				response.Holders = append(response.Holders, replica.Cell)
			}
		}
	}
	response.Task, err = s.convertTask(getCaller(ctx), committed.Tasks[0], committed.Time)
	if err != nil || ledger.IsFinished(committed.Tasks[0]) {
		return response, err
	}
	prospective, err := s.shards.Execute(ctx, shard, &ledgerpb.Command{Kind: &ledgerpb.Command_Explain{Explain: key}})
	if err != nil {
		return nil, err
	}
	response.Outlook = convertUncommittedDecision(prospective.Task)
	if platform := findAwaitedPlatform(prospective.Task); platform != "" {
		plan, err := readLinkPlan(ctx, s.shards, shard, platform)
		if err != nil {
			return nil, err
		}
		response.Outlook.Reason.Message += convert.DescribeContact(plan, prospective.Task, committed.Time)
	}
	return response, nil
}

func (s *taskService) CancelTask(ctx context.Context, request *umbrav1.CancelTaskRequest) (*umbrav1.CancelTaskResponse, error) {
	origin := getCaller(ctx)
	key, err := origin.resolveTaskKey(request.Tenant, request.RequestId)
	if err != nil {
		return nil, err
	}
	result, err := s.submissions.ExecuteOnTask(ctx, key, newTaskCall(ctx, key), &ledgerpb.Command{Audit: origin.newAuditRecord(describeTask(key)), Kind: &ledgerpb.Command_Cancel{Cancel: key}})
	if err != nil {
		return nil, err
	}
	task, err := s.convertTask(origin, result.Task, s.readLedgerTime().UnixMilli())
	return &umbrav1.CancelTaskResponse{Task: task}, err
}

func (s *taskService) ApproveTask(ctx context.Context, request *umbrav1.ApproveTaskRequest) (*umbrav1.ApproveTaskResponse, error) {
	origin := getCaller(ctx)
	key, err := origin.resolveTaskKey(request.Tenant, request.RequestId)
	if err != nil {
		return nil, err
	}
	audit := origin.newAuditRecord(describeTask(key))
	if !request.Approved {
		audit.Action = "DenyTask"
	}
	result, err := s.submissions.ExecuteOnTask(ctx, key, newTaskCall(ctx, key), &ledgerpb.Command{Audit: audit, Kind: &ledgerpb.Command_Approve{Approve: &ledgerpb.ApproveCommand{Key: key, Approved: request.Approved, Approver: origin.claims.Subject}}})
	if err != nil && !hasVerdict(result.GetTask(), request.Approved) {
		return nil, err
	}
	task, err := s.convertTask(origin, result.Task, s.readLedgerTime().UnixMilli())
	return &umbrav1.ApproveTaskResponse{Task: task}, err
}

// hasVerdict reports whether task, which may be nil, already has this verdict.
// A retry then succeeds, although its first attempt may have finished the task.
func hasVerdict(task *ledgerpb.Task, approved bool) bool {
	if approved {
		return task.GetApproved()
	}
	return task.GetDecision().GetReason() == umbrav1.ReasonCode_REASON_CODE_APPROVAL_DENIED
}

func describeTask(key *ledgerpb.TaskKey) string {
	return fmt.Sprintf("%q/%q", key.Tenant, key.RequestId)
}

func (s *taskService) ListDecisions(ctx context.Context, request *umbrav1.ListDecisionsRequest) (*umbrav1.ListDecisionsResponse, error) {
	key, err := getCaller(ctx).resolveTaskKey(request.Tenant, request.RequestId)
	if err != nil {
		return nil, err
	}
	result, _, err := s.submissions.QueryTask(ctx, key, &shardpb.Query{Kind: &shardpb.Query_Decisions{Decisions: key}})
	if err != nil {
		return nil, err
	}
	response := &umbrav1.ListDecisionsResponse{}
	for _, decision := range result.Decisions {
		response.Decisions = append(response.Decisions, convert.ToAPIDecision(decision))
	}
	return response, nil
}

func (s *taskService) ListTasks(ctx context.Context, request *umbrav1.ListTasksRequest) (*umbrav1.ListTasksResponse, error) {
	filter, err := s.resolveFilter(ctx, request.Filter)
	if err != nil {
		return nil, err
	}
	convert.NarrowListFilter(filter, request.Filter, s.readLedgerTime().UnixMilli())
	response := &umbrav1.ListTasksResponse{}
	query := &shardpb.Query{Kind: &shardpb.Query_Tasks{Tasks: filter}}
	var conversionErr error
	current, err := s.readView(ctx)
	if err != nil {
		return nil, err
	}
	response.NextPageToken, err = s.shards.ConcatenatePages(ctx, current.ShardCount, query, request, func(_ uint32, page *shardpb.QueryResult) int {
		conversionErr = cmp.Or(conversionErr, submission.CheckLostRequeues(page))
		for _, task := range page.Tasks {
			converted, err := s.convertTask(getCaller(ctx), task, page.Time)
			response.Tasks, conversionErr = append(response.Tasks, converted), cmp.Or(conversionErr, err)
		}
		return len(page.Tasks)
	})
	response.Tasks = slices.DeleteFunc(response.Tasks, func(task *umbrav1.Task) bool { return !convert.MatchesStates(request.Filter, task) })
	return response, cmp.Or(err, conversionErr)
}

// resolveFilter restricts filter to the tasks that the caller may see.
func (s *taskService) resolveFilter(ctx context.Context, filter *umbrav1.TaskFilter) (*storepb.TaskFilter, error) {
	tenant, err := getCaller(ctx).restrictTenant("filter.tenant", filter.GetTenant())
	if err != nil {
		return nil, err
	}
	return convert.ToStoreFilter(filter, tenant)
}
