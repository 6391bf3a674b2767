package recurrence

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/tenantstore"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// RoundInterval is the time between two calls of AdvanceSchedules.
const RoundInterval = 500 * time.Millisecond

const (
	maxTurnsPerTenant = 32
	// maxTurnTime is for how long a schedule that is catching up starts further runs in one turn.
	maxTurnTime = 2 * time.Second
)

// turnSet has the schedules that this server is advancing. The zero value is empty.
type turnSet struct {
	activeKeys sync.Map
	// semaphores has a channel for each tenant.
	semaphores sync.Map
}

// runTurn calls advance unless the schedule with key has a turn already. It waits only for the turns of the same tenant.
func (t *turnSet) runTurn(key tenantstore.Key, advance func() error) error {
	if _, isActive := t.activeKeys.LoadOrStore(key, true); isActive {
		return nil
	}
	defer t.activeKeys.Delete(key)
	stored, _ := t.semaphores.LoadOrStore(key.Tenant, make(chan struct{}, maxTurnsPerTenant))
	semaphore := stored.(chan struct{})
	semaphore <- struct{}{}
	defer func() { <-semaphore }()
	return advance()
}

// AdvanceSchedules submits the runs that are due. Calls may overlap, on one server or on several.
func (s *Schedules) AdvanceSchedules(ctx context.Context) error {
	records, err := s.getRecords().ListRecords(ctx, "")
	if len(records) == 0 {
		return err
	}
	now, err := s.readTime(ctx)
	if err != nil {
		return err
	}
	var turns errgroup.Group
	for _, record := range records {
		s.restores.beginSearch(record.Value)
		if value := record.Value; value.PendingRun == nil && len(value.LostIds) == 0 && value.Schedule.NextTime != nil && !isDue(value.Schedule, now) {
			continue
		}
		turns.Go(func() error {
			if err := s.turns.runTurn(record.Key, func() error { return s.advanceSchedule(ctx, record) }); err != nil && status.Code(err) != codes.Aborted {
				return fmt.Errorf("schedule %q of tenant %q: %w", record.Name, record.Tenant, err)
			}
			return nil
		})
	}
	_, _ = s.readRestores(ctx) // A later round reads a shard that is down.
	return turns.Wait()
}

func (s *Schedules) readTime(ctx context.Context) (time.Time, error) {
	result, err := s.Shards.Query(ctx, 0, &shardpb.Query{Kind: &shardpb.Query_Policy{Policy: true}})
	return time.UnixMilli(result.GetTime()), err
}

// advanceSchedule commits one step of record after another, until one changes nothing. It also commits the progress of a step that fails.
func (s *Schedules) advanceSchedule(ctx context.Context, record *scheduleRecord) error {
	for startedAt := time.Now(); record.Revision != 0; {
		previous := proto.CloneOf(record.Value)
		var pageWrites []*ledgerpb.Setting
		var err error
		if record.Value.PendingRun != nil {
			pageWrites, err = s.submitPendingRun(ctx, record)
		} else if time.Since(startedAt) <= maxTurnTime {
			err = s.startRun(ctx, record)
		}
		if proto.Equal(previous, record.Value) {
			return err
		}
		if err := cmp.Or(s.getRecords().WriteRecord(ctx, record, pageWrites...), err); err != nil {
			return err
		}
		if record, err = s.getRecords().ReadRecord(ctx, record.Key); err != nil {
			return err
		}
	}
	return nil
}
