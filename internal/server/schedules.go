package server

import (
	"context"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/cluster/auth"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/convert"
	"github.com/kobalt-orbital/umbra/internal/server/recurrence"
	"github.com/kobalt-orbital/umbra/internal/server/submission"
	"github.com/kobalt-orbital/umbra/internal/server/tenantstore"
)

// scheduledPinTime is the end of the pin of an artifact that a schedule names: the start of the year 9999.
const scheduledPinTime = 253_370_764_800_000

type scheduleService struct {
	umbrav1.UnimplementedScheduleServiceServer
	schedules *recurrence.Schedules
}

func (s *Server) newSchedules() *recurrence.Schedules {
	platforms := &platformService{directoryCache: s.directoryCache}
	return &recurrence.Schedules{
		Shards: s.shards, LoadView: s.loadView, SubmitRequests: s.newTaskService().submitAsTenant, PinArtifacts: s.data.pinScheduledArtifacts,
		DescribePlatform: func(ctx context.Context, name string) (*umbrav1.Platform, error) {
			return platforms.describePlatform(ctx, name, s.loadView().Platforms[name])
		},
	}
}

// advanceSchedules does the work of every schedule while this server leads shard 0. Its rounds overlap, so that no schedule waits for another.
func (s *Server) advanceSchedules() {
	schedules := s.newSchedules()
	for ctx := s.lifetime; wait.Sleep(ctx, recurrence.RoundInterval); {
		if s.leadsFirstShard() {
			s.loops.Go(func() {
				if err := schedules.AdvanceSchedules(ctx); err != nil && ctx.Err() == nil {
					s.logger.Info("run of a schedule postponed", "error", err)
				}
			})
		}
	}
}

// submitAsTenant submits requests, which have one tenant, without a token.
func (s *taskService) submitAsTenant(ctx context.Context, requests []*umbrav1.SubmitTaskRequest) []recurrence.SubmitResult {
	origin := &caller{role: roleTenant, claims: &auth.Claims{Role: auth.RoleTenant, Tenant: requests[0].Tenant}}
	results := make([]recurrence.SubmitResult, len(requests))
	for index, entry := range s.decideRequests(context.WithValue(ctx, callerKey{}, origin), requests, submission.IgnoreFinished) {
		results[index] = recurrence.SubmitResult{Shard: entry.GetShard(), TaskID: entry.Task.GetId(), Err: entry.Err}
	}
	return results
}

func (s *dataRelay) pinScheduledArtifacts(ctx context.Context, tenant string, names []string) error {
	submit := &ledgerpb.SubmitCommand{Tenant: tenant, Spec: &ledgerpb.Spec{Deadline: scheduledPinTime}}
	for _, name := range names {
		submit.Spec.Inputs = append(submit.Spec.Inputs, &ledgerpb.Input{Artifact: name})
	}
	err := applyPins(submit, s.pinArtifacts(ctx, submit))
	if isMissingInput(err) {
		return newInputError(err)
	}
	return err
}

// resolveRecordKey validates the tenant and the name of a schedule or a webhook.
func resolveRecordKey(ctx context.Context, namedTenant, name string) (tenantstore.Key, error) {
	tenant, err := getCaller(ctx).resolveTenant(namedTenant)
	if err != nil {
		return tenantstore.Key{}, err
	}
	var checker convert.Checker
	checker.CheckName("name", name)
	return tenantstore.Key{Tenant: tenant, Name: name}, checker.Err()
}

// newRecordCall identifies the call of ctx, which changes the record with key.
func newRecordCall(ctx context.Context, key tenantstore.Key) tenantstore.Call {
	origin, target := getCaller(ctx), key.Tenant+"/"+key.Name
	return tenantstore.Call{Audit: origin.newAuditRecord(target), TaskCall: &ledgerpb.TaskCall{Tenant: origin.claims.Tenant, Id: deriveCallID(ctx, target)}}
}

func (s *scheduleService) CreateSchedule(ctx context.Context, request *umbrav1.CreateScheduleRequest) (*umbrav1.CreateScheduleResponse, error) {
	key, err := resolveRecordKey(ctx, request.Tenant, request.Schedule.GetName())
	if err != nil {
		return nil, err
	}
	if err := s.schedules.CreateSchedule(ctx, newRecordCall(ctx, key), key, request.Schedule, request.Replace); err != nil {
		return nil, err
	}
	schedule, err := s.schedules.GetSchedule(ctx, key)
	if err != nil {
		return nil, err
	}
	schedule.Tasks = nil
	return &umbrav1.CreateScheduleResponse{Schedule: schedule}, nil
}

func (s *scheduleService) GetSchedule(ctx context.Context, request *umbrav1.GetScheduleRequest) (*umbrav1.GetScheduleResponse, error) {
	key, err := resolveRecordKey(ctx, request.Tenant, request.Name)
	if err != nil {
		return nil, err
	}
	schedule, err := s.schedules.GetSchedule(ctx, key)
	for _, task := range schedule.GetTasks() {
		if exec := task.Spec.GetExec(); exec != nil {
			task.Spec.Driver = &umbrav1.TaskSpec_Exec{Exec: redactValues(getCaller(ctx), exec)}
		}
	}
	return &umbrav1.GetScheduleResponse{Schedule: schedule}, err
}

func (s *scheduleService) ListSchedules(ctx context.Context, request *umbrav1.ListSchedulesRequest) (*umbrav1.ListSchedulesResponse, error) {
	tenant, err := getCaller(ctx).resolveTenant(request.Tenant)
	if err != nil {
		return nil, err
	}
	schedules, err := s.schedules.ListSchedules(ctx, tenant)
	return &umbrav1.ListSchedulesResponse{Schedules: schedules}, err
}

func (s *scheduleService) DeleteSchedule(ctx context.Context, request *umbrav1.DeleteScheduleRequest) (*umbrav1.DeleteScheduleResponse, error) {
	key, err := resolveRecordKey(ctx, request.Tenant, request.Name)
	if err != nil {
		return nil, err
	}
	return &umbrav1.DeleteScheduleResponse{}, s.schedules.DeleteSchedule(ctx, newRecordCall(ctx, key), key)
}
