// Package agent runs the cells of one `umbra agent` process.
//
// Every decision is made by a [core.Cell]. This package connects it to the world:
// sessions with the servers, the hardware sensor, the job drivers, the chunk
// store and the transfer listener. A cell has a mutex but no timer or
// goroutine of its own, so an idle one costs only memory, and a job without data
// starts and ends on the goroutine that delivers its record or its timer.
package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/agent/spool"
	"github.com/kobalt-orbital/umbra/internal/base/cpulimit"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
	"github.com/kobalt-orbital/umbra/internal/cluster/enroll"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/fault"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// DefaultScrubInterval is the default of Config.ScrubInterval.
const DefaultScrubInterval = 24 * time.Hour

// ErrPlatformMoved ends Run if a platform has left the shard of its session. The next call joins its present shard.
var ErrPlatformMoved = errors.New("a platform has moved to another shard")

// Config describes an agent process.
type Config struct {
	// Credentials name the process's cells and the servers.
	Credentials   *pki.Credentials
	DataDirectory string
	// Platform is that of every cell. If it is empty, a cell's platform is the
	// part of its name before the last hyphen.
	Platform string
	// HardwareAddress is the host:port of the sensor.
	HardwareAddress string
	// IsGround makes the cells ground cells. They need no sensor, and send only their events to HardwareAddress, if it is set.
	IsGround bool
	// Listener accepts checkpoint transfers. Peers reach it at TransferAddress.
	Listener        net.Listener
	TransferAddress string
	// StorageBytes and MemoryBytes are each cell's capacity. Zero selects a share of the machine's.
	StorageBytes, MemoryBytes int64
	// Labels and Devices are those of each cell. Devices may be nil.
	Labels  map[string]string
	Devices *ledgerpb.Devices
	// ScrubInterval is the time in which every stored copy is read once. Zero disables scrubbing.
	ScrubInterval time.Duration
	// ExecDriver runs exec jobs. If it is nil, ExecUnavailable says why.
	ExecDriver      driver.Driver
	ExecUnavailable string
	// Limiter describes what limits the jobs of ExecDriver.
	Limiter string
	// Engine runs jobs in process mode. If it is nil although ExecDriver is not, EngineUnavailable says why.
	Engine            *ledgerpb.Engine
	EngineUnavailable string
	// AwaitEngine, if set, returns an engine that has become available since, or nil.
	AwaitEngine func(context.Context) *ledgerpb.Engine
	// CellsPerSession, if positive, bounds the cells of one connection, which only costs more. It is
	// for loading the servers as one agent process a cell or a platform would; see journal/agent-connections.md.
	CellsPerSession int
	// Dial connects to servers and peers, but not to the sensor.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// WrapTransfer wraps each authenticated connection to a peer.
	WrapTransfer func(net.Conn) net.Conn
	// Disk is called before each write and sync.
	Disk checkpoint.DiskFaults
	// ReachPoint is called at each step of a move, and may block.
	ReachPoint func(context.Context, fault.Point, fault.Move)
	// WallClock, if not nil, is reported to the servers, which compare it with a step of their own clocks.
	WallClock func() time.Time
	// CPULimiter holds saves and transfers to the power that they may draw. It is nil if the process runs more than the agent.
	CPULimiter *cpulimit.Limiter
	// BeginWork is called before work on byteCount bytes of data, and its result afterwards.
	BeginWork func(byteCount int64) (endWork func())
	Logger    *slog.Logger
	// Metrics may be nil.
	Metrics prometheus.Registerer
}

// agent is the state that the cells of a process share.
type agent struct {
	// capLowered is notified when a cell sets hasCappedPrograms.
	capLowered wait.Signal
	Config
	// ctx ends when the process shuts down.
	ctx       context.Context
	stop      context.CancelCauseFunc
	startedAt time.Time
	record    *ledgerpb.Agent
	// registeredRecord is record with the present engine. A session that finds it replaced registers its cells again.
	registeredRecord atomic.Pointer[ledgerpb.Agent]
	// cells is in order of name. It and cellsByName never change.
	cells          []*cell
	cellsByName    map[string]*cell
	exits          *exitLog
	ledgers        ledgerIdentities
	sensor         *sensor
	lease          readingLease
	metrics        *metrics
	timers         timerQueue
	connectionPool *checkpoint.ConnectionPool
	writeBacklog   writeBacklog
	// allowedMillicores sums the allowances of the cells, and imageSlot is the semaphore of beginImageSave.
	allowedMillicores atomic.Int64
	imageSlot         chan struct{}
	bulkPacer         bulkPacer
	// groundCells has the name of each peer that is known to be a ground cell.
	groundCells sync.Map
	// linkAllowance is the time.Duration that a session last added to its timeouts.
	linkAllowance atomic.Int64
	// renewalDue asks for an early check of the credentials.
	renewalDue wait.Signal
	// goroutines tracks everything that Run waits for.
	goroutines sync.WaitGroup
}

// Run serves the cells until ctx ends, and then stops their jobs. It closes config.Listener.
func Run(ctx context.Context, config Config) error {
	defer config.Listener.Close()
	identity := config.Credentials.Identity()
	if identity.Role != pki.RoleAgent {
		return fmt.Errorf("the credentials are those of %s, expected an agent's", identity)
	}
	directory, err := openDataDirectory(config.DataDirectory)
	if err != nil {
		return err
	}
	defer directory.close()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	a := &agent{capLowered: wait.NewSignal(), Config: config, ctx: ctx, stop: stop, startedAt: time.Now(), cellsByName: map[string]*cell{}}
	if a.record, err = a.describeProcess(directory.diskID); err != nil {
		return err
	}
	if a.exits, err = openExitLog(config.DataDirectory, config.Disk); err != nil {
		return err
	}
	if err := a.loadLedgerIdentities(); err != nil {
		a.Logger.Warn("ledger identity not loaded", "error", err)
	}
	a.registeredRecord.Store(a.record)
	a.sensor = newSensor(a)
	a.timers.changed, a.renewalDue = wait.NewSignal(), wait.NewSignal()
	a.writeBacklog.sampledAt = a.startedAt
	a.lease.agent = a
	a.bulkPacer.limiter = checkpoint.NewLimiter(math.Inf(1))
	a.imageSlot = make(chan struct{}, 1)
	a.connectionPool = newConnectionPool(len(identity.Cells))
	if err := a.createCells(identity.Cells); err != nil {
		return err
	}
	if a.metrics, err = newMetrics(a); err != nil {
		return err
	}
	a.Logger.Info("serving", "cell_count", len(a.cells), "transfer_address", a.TransferAddress, "limiter", a.Limiter, "exec_unavailable", a.ExecUnavailable, "process_unavailable", a.EngineUnavailable)
	a.goroutines.Go(a.runTimers)
	if a.IsGround {
		a.applyGroundReadings()
	} else {
		a.goroutines.Go(a.lease.run)
	}
	if a.HardwareAddress != "" {
		a.goroutines.Go(a.sensor.run)
	}
	a.goroutines.Go(a.runCPUMeter)
	a.goroutines.Go(a.reportMeasurements)
	a.goroutines.Go(a.watchCappedPrograms)
	a.goroutines.Go(a.acceptTransfers)
	a.goroutines.Go(a.runIngests)
	a.goroutines.Go(a.startSessions)
	if a.AwaitEngine != nil {
		a.goroutines.Go(a.registerLateEngine)
	}
	a.goroutines.Go(func() { enroll.RunRenewalWithSignal(ctx, a.Credentials, a.Dial, a.renewalDue) })
	a.goroutines.Go(func() { a.exits.run(ctx, a.Logger) })
	<-ctx.Done()
	for _, c := range a.cells {
		c.close()
	}
	a.goroutines.Wait()
	for _, c := range a.cells {
		err = errors.Join(err, c.removeWorkspaces())
	}
	if cause := context.Cause(ctx); errors.Is(cause, ErrPlatformMoved) {
		err = errors.Join(cause, err)
	}
	return errors.Join(err, a.exits.flush(0))
}

func (a *agent) describeProcess(diskID uint64) (*ledgerpb.Agent, error) {
	record := &ledgerpb.Agent{
		Address: a.TransferAddress, DiskId: diskID, BootId: uint64(time.Now().UnixNano()), Labels: ledger.ToLabels(a.Labels), Devices: a.Devices, IsGround: a.IsGround,
		StorageBytes: a.StorageBytes, MemoryBytes: a.MemoryBytes, ExecUnavailable: core.SanitizeMessage(a.ExecUnavailable),
		Engine: a.Engine, EngineUnavailable: core.SanitizeMessage(a.EngineUnavailable), Limiter: core.SanitizeMessage(a.Limiter),
	}
	storageBytes, memoryBytes, err := measureCapacity(a.DataDirectory)
	if record.StorageBytes == 0 {
		record.StorageBytes = storageBytes
	}
	if record.MemoryBytes == 0 {
		record.MemoryBytes = memoryBytes
	}
	return record, err
}

func (a *agent) registerLateEngine() {
	if engine := a.AwaitEngine(a.ctx); engine != nil {
		record := ledger.CopyMessage(a.record)
		record.Engine, record.EngineUnavailable = engine, ""
		a.registeredRecord.Store(record)
	}
}

func (a *agent) createCells(names []string) error {
	savedExits := a.exits.groupByCell()
	for _, name := range names {
		platform := cmp.Or(a.Platform, ledger.GuessPlatform(name))
		if platform == "" {
			return fmt.Errorf("cell %q is not named PLATFORM-CELL, so its platform must be given", name)
		}
		c, err := newCell(a, name, platform, savedExits[name])
		if err != nil {
			return fmt.Errorf("open cell %s: %w", name, err)
		}
		if err := spool.Create(a.DataDirectory, name); err != nil {
			a.Logger.Warn("the cell cannot ingest files", "cell", name, "error", err)
		}
		a.cells, a.cellsByName[name] = append(a.cells, c), c
	}
	return nil
}

// getTime returns the milliseconds since the process started, on the monotonic clock.
func (a *agent) getTime() int64 { return time.Since(a.startedAt).Milliseconds() }

// computeRetryDelay returns a jittered, exponential delay. Its cap is well below
// the heartbeat age after which the planner calls a cell unreachable.
func computeRetryDelay(failureCount int) time.Duration {
	limit := min(time.Second, 20*time.Millisecond<<min(failureCount, 8))
	return limit/4 + rand.N(limit*3/4)
}
