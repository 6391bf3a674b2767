package bench

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/harness/bench/load"
	"github.com/kobalt-orbital/umbra/internal/harness/quality"
)

const (
	// serviceSampleShare of a phase's tasks, within these counts, are read at its end, readConcurrency at a time.
	// The standard error of the goodput is about 0.01 with the least, and 0.005 with the most.
	serviceSampleShare                   = 0.1
	minServiceSamples, maxServiceSamples = 30_000, 120_000
	readConcurrency                      = 256
	// The cells are listed every fleetSampleInterval, and at least minFleetSampleCount times in a phase.
	fleetSampleInterval = 5 * time.Second
	minFleetSampleCount = 8
)

// Service is what the fleet did with a phase's requests, which shows whether a rate was bought by not planning.
// It is estimated from a random sample of the tasks, under their own tenants.
type Service struct {
	// OfferedLoad and Goodput divide the energy that was requested, and that ran for tasks that did not then fail
	// to finish in time, by the customers' power budget in the measured time.
	OfferedLoad float64 `json:"offered_load"`
	Goodput     float64 `json:"goodput"`
	// Utilization is the reserved share of that budget.
	Utilization float64 `json:"utilization"`
	// Backlog is the number of tasks that waited at the end.
	Backlog int `json:"backlog"`
	// WindowsKeptShare is the share of the first decisions' reserved windows in which the job started.
	WindowsKeptShare float64 `json:"reserved_windows_kept_share"`
	// FinalStates counts the sample by its state after the phase.
	FinalStates map[string]int `json:"final_states"`
}

// serviceMeter measures the Service of one phase.
type serviceMeter struct {
	operator    *client.Client
	start, end  time.Time
	sampleShare float64

	mutex sync.Mutex
	// The totals cover all answered requests. measuredWattSeconds leaves out the warmup.
	requestCount                          int
	totalWattSeconds, measuredWattSeconds float64
	samples                               []sampledTask

	// budgetWatts and reservedWatts sum listingCount listings of the cells.
	budgetWatts, reservedWatts float64
	listingCount               int
}

type sampledTask struct {
	key           umbrav1.GetTaskRequest
	firstDecision *umbrav1.Decision
	task          *umbrav1.Task
}

func newServiceMeter(operator *client.Client, phase load.Phase) *serviceMeter {
	start, requestCount := time.Now().Add(phase.Warmup), phase.Rate*(phase.Warmup+phase.Duration).Seconds()
	return &serviceMeter{
		operator: operator, start: start, end: start.Add(phase.Duration),
		sampleShare: min(max(serviceSampleShare*requestCount, minServiceSamples), maxServiceSamples) / requestCount,
	}
}

// addAnswer counts a request whose first answer is task.
func (m *serviceMeter) addAnswer(request *load.Request, task *umbrav1.Task) {
	wattSeconds := request.PowerWatts * request.Duration.Seconds()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.requestCount++
	m.totalWattSeconds += wattSeconds
	if request.Scheduled.After(m.start) {
		m.measuredWattSeconds += wattSeconds
	}
	if rand.Float64() < m.sampleShare {
		m.samples = append(m.samples, sampledTask{key: umbrav1.GetTaskRequest{Tenant: task.Tenant, RequestId: task.RequestId}, firstDecision: task.Decision})
	}
}

// sampleFleet lists the cells in the middle of each interval of the measured time.
func (m *serviceMeter) sampleFleet(ctx context.Context) error {
	interval := min(fleetSampleInterval, m.end.Sub(m.start)/minFleetSampleCount)
	for at := m.start.Add(interval / 2); at.Before(m.end) && wait.Sleep(ctx, time.Until(at)); at = at.Add(interval) {
		for cell, err := range m.operator.ListCells(ctx, "") {
			if err != nil {
				return fmt.Errorf("list cells: %w", err)
			}
			m.budgetWatts += computeBudgetWatts(cell)
			m.reservedWatts += max(0, cell.ReservedPowerWatts-cell.SafetyPowerWatts)
		}
		m.listingCount++
		// The listing of a large fleet may outlast the interval, and must not continue after the phase.
		at = at.Add(time.Since(at).Truncate(interval))
	}
	return nil
}

func computeBudgetWatts(cell *umbrav1.Cell) float64 {
	return max(0, cell.PowerLimitWatts-cell.SafetyPowerWatts)
}

// summarize reads the sampled tasks. It returns nil if no request was answered.
func (m *serviceMeter) summarize(ctx context.Context) (*Service, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.samples) == 0 || m.budgetWatts == 0 {
		return nil, nil
	}
	if err := m.readSamples(ctx); err != nil {
		return nil, err
	}
	service := &Service{Utilization: m.reservedWatts / m.budgetWatts, FinalStates: map[string]int{}}
	var sampledWattSeconds, usefulWattSeconds float64
	var waitingCount int
	var windows quality.Tally
	for index := range m.samples {
		task, window := m.samples[index].task, m.samples[index].firstDecision.Window
		service.FinalStates[task.State.String()]++
		sampledWattSeconds += task.Spec.PowerWatts * task.Spec.Duration.AsDuration().Seconds()
		usefulWattSeconds += m.computeUsefulWattSeconds(task)
		if !hasStartedBy(task, m.end) && (task.FinishedAt == nil || task.FinishedAt.AsTime().After(m.end)) {
			waitingCount++
		}
		due := window.GetStart().AsTime().Add(quality.WindowTolerance)
		if m.samples[index].firstDecision.Outcome == umbrav1.Outcome_OUTCOME_DEFERRED && window.GetReserved() && due.Before(m.end) {
			windows.Add(hasStartedBy(task, due), 1)
		}
	}
	budgetWattSeconds := m.budgetWatts / float64(m.listingCount) * m.end.Sub(m.start).Seconds()
	service.OfferedLoad = m.measuredWattSeconds / budgetWattSeconds
	service.Goodput = usefulWattSeconds * (m.totalWattSeconds / sampledWattSeconds) / budgetWattSeconds
	service.Backlog = waitingCount * m.requestCount / len(m.samples)
	service.WindowsKeptShare = windows.Summarize().Share
	return service, nil
}

func (m *serviceMeter) readSamples(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readConcurrency)
	for index := range m.samples {
		sample := &m.samples[index]
		group.Go(func() error {
			response, err := m.operator.Tasks.GetTask(ctx, &sample.key)
			if err != nil {
				return fmt.Errorf("read the sampled task %q: %w", sample.key.RequestId, err)
			}
			sample.task = response.Task
			return nil
		})
	}
	return group.Wait()
}

func hasStartedBy(task *umbrav1.Task, at time.Time) bool {
	return task.StartedAt != nil && !task.StartedAt.AsTime().After(at)
}

// computeUsefulWattSeconds spreads the requested energy of a task evenly from its start to its end, and returns
// the part in the measured time. The task must have succeeded in time, or still hold a profile that ends in time.
// The even spread is inexact for a job that was slowed or suspended, and overstates the goodput of a short phase; see journal/speed-after-lifecycle.md.
func (m *serviceMeter) computeUsefulWattSeconds(task *umbrav1.Task) float64 {
	end := task.FinishedAt
	if end == nil && len(task.Reservation) > 0 {
		end = task.Reservation[len(task.Reservation)-1].End
	} else if task.State != umbrav1.TaskState_TASK_STATE_SUCCEEDED {
		return 0
	}
	if task.StartedAt == nil || end.AsTime().After(task.Spec.Deadline.AsTime()) {
		return 0
	}
	from, to := task.StartedAt.AsTime().Sub(m.start), end.AsTime().Sub(m.start)
	overlap := max(0, min(to, m.end.Sub(m.start))-max(from, 0))
	return task.Spec.PowerWatts * task.Spec.Duration.AsDuration().Seconds() * float64(overlap) / float64(max(1, to-from))
}

func (s *Service) writeSummary(output io.Writer) {
	fmt.Fprintf(output, "  of the power budget: offered %.2f, reserved %.3f, goodput %.3f; backlog %d; %.1f%% of reserved windows kept\n",
		s.OfferedLoad, s.Utilization, s.Goodput, s.Backlog, 100*s.WindowsKeptShare)
}
