package agent

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/agent/inputs"
	"github.com/kobalt-orbital/umbra/internal/agent/peer"
	"github.com/kobalt-orbital/umbra/internal/base/workers"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// cell runs one core.Cell, and implements its core.Effects.
type cell struct {
	agent          *agent
	name, platform string
	directory      string
	store          *checkpoint.Store
	transport      *checkpoint.Transport
	inputCache     *inputs.Cache
	sendLimiter    *checkpoint.Limiter
	receiveLimiter *checkpoint.Limiter
	meter          receiveMeter
	flowControl    flowControl
	chainProber    chainProber
	// measurements maps a checkpoint.MeasurementRequest to its *measurement.
	measurements sync.Map
	// session is set before the first update arrives, and so before any report. A stored schedule runs without it.
	session *session
	// storedAddresses is StoredSchedule.partner_addresses of the previous process, and immutable.
	storedAddresses map[string]string
	// pendingDraw and isDrawPending are guarded by the sensor's mutex.
	pendingDraw   core.Draw
	isDrawPending bool
	// reportedHeat is the highest job heat that the hardware may hold: the last confirmed, or one sent since.
	reportedHeat atomic.Int64
	// hasCappedPrograms is set if a program may have a powerCap.
	hasCappedPrograms atomic.Bool
	// corePower is the sensed draw of one busy core, or 0.
	corePower atomic.Int64
	// isOverheadInSafetyShare is CellReading.safety_share_includes_agent of the last reading.
	isOverheadInSafetyShare atomic.Bool
	// shortageCount counts the probes that have found the disk without free space.
	shortageCount atomic.Int64
	// timerAt and timerIndex are guarded by the timer queue's mutex.
	timerAt    int64
	timerIndex int

	mutex    sync.Mutex
	core     *core.Cell
	isClosed bool
	// isReadingUnavailable is CellReading.unavailable of the last reading.
	isReadingUnavailable atomic.Bool
	// reading is the last one sensed. Its limits count only while hasLease is set.
	reading    core.Reading
	hasLease   bool
	draw       core.Draw
	isYielding bool
	allowance  allowance
	cancels    map[*core.Operation]context.CancelFunc
	workspaces map[uint64]*workspace
	// inputSources is by task id; see taskInputNetwork. Its values are immutable.
	inputSources map[uint64]*agentpb.InputSources
	// advanced, if not nil, is closed by the next advanceCore.
	advanced chan struct{}
}

func newCell(a *agent, name, platform string, exits []*ledgerpb.ExitReport) (*cell, error) {
	c := &cell{
		agent: a, name: name, platform: platform, directory: filepath.Join(a.DataDirectory, "cells", name),
		sendLimiter: checkpoint.NewLimiter(0), receiveLimiter: checkpoint.NewLimiter(0), timerIndex: -1, chainProber: chainProber{dial: a.Dial},
		cancels: map[*core.Operation]context.CancelFunc{}, workspaces: map[uint64]*workspace{}, inputSources: map[uint64]*agentpb.InputSources{},
	}
	c.flowControl.possibleBytes.Store(unlimitedBytes) // The previous process may have left any limit.
	c.store = checkpoint.NewStore(filepath.Join(c.directory, "store"))
	c.store.Faults, c.store.OnDamage = a.Disk, c.suspectObject
	c.inputCache = inputs.NewCache(filepath.Join(c.directory, "inputs"), inputBudget{c})
	c.transport = checkpoint.NewTransport(checkpoint.TransportConfig{
		OpenInput: c.inputCache.OpenForPeer, CheckImage: c.checkImage, AwaitStaging: c.awaitStaging, MeasureArtifact: c.measureArtifact,
		Store: c.store, Dial: c.dialPeer, Authorize: c.authorizeTransfer, OnReceived: c.recordReceived, AcceptHandoff: c.acceptHandoff,
		GetLogDirectory: c.getLogDirectory, SendLimiter: c.sendLimiter, ReceiveLimiter: c.receiveLimiter, Pool: a.connectionPool,
		FindLinkLimiter: a.findLinkLimiter, CheckDisk: c.checkDiskProgress,
		MayAwait: c.hasHeatToReceive, OnAbandoned: func(byteCount int64) { c.meter.addBytes(a.getTime(), int(byteCount)) },
	})
	config := core.Config{Name: name, BootID: a.record.GetBootId(), Exits: exits, ScrubInterval: a.ScrubInterval.Milliseconds(), ScrubbedID: c.readScrubPosition()}
	recoveryErr := c.recoverWorkspaces(&config)
	storedObjects, err := c.store.ListObjects()
	for _, id := range storedObjects {
		config.StoredObjects = append(config.StoredObjects, uint64(id))
	}
	stored, clockOffset := c.loadSchedule()
	config.Schedule, c.storedAddresses = stored.GetSchedule(), stored.GetPartnerAddresses()
	maps.Copy(c.inputSources, stored.GetInputSources())
	c.core = core.NewCell(config, c)
	c.core.SetClockOffset(clockOffset)
	return c, errors.Join(err, recoveryErr, c.inputCache.Reopen(stored.GetCachedInputs()))
}

func (c *cell) getJobsDirectory() string { return filepath.Join(c.directory, "jobs") }

// getDialedSession returns the cell's session, or an error unless that has dialed a server.
func (c *cell) getDialedSession() (*session, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.session == nil || c.session.connection.Load() == nil {
		return nil, status.Errorf(codes.Unavailable, "cell %s has reached no server since its agent started", c.name)
	}
	return c.session, nil
}

// applyInput passes input to the core, and lets the core act.
func (c *cell) applyInput(input func(now int64)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.readClock()
	input(now)
	c.advanceCore(now)
}

// readClock returns the time for an input to the core, after applying any expiry of the lease before it.
func (c *cell) readClock() int64 {
	now, hadLease := c.agent.getTime(), c.hasLease
	expiresAt := c.agent.lease.expiresAt.Load()
	c.hasLease = now < expiresAt
	if hadLease && !c.hasLease {
		c.advanceCore(expiresAt) // The sandboxes stopped then, even if this process was stalled.
	}
	if c.hasLease || now >= expiresAt+sensorLossDelay {
		c.core.SetSensorLost(!c.hasLease || c.isReadingUnavailable.Load())
	}
	return now
}

func (c *cell) advanceCore(now int64) {
	if c.isClosed {
		return
	}
	reading := c.reading
	if !c.hasLease {
		reading.Power, reading.Heat, reading.OverheadHeat = 0, 0, 0
	}
	c.core.SetReading(reading)
	if c.session != nil && c.session.clock.getOffset() != 0 {
		c.core.SetClockOffset(c.session.clock.getOffset())
	}
	c.core.SetRecentBytes(c.flowControl.countRecentBytes(reading, c.meter.addBytes(now, 0), c.transport.CountAwaitedBytes()))
	c.core.SetPortLimit(c.flowControl.countHeatingBytes(reading))
	c.core.Advance(now)
	if requiredBytes := c.core.TakeSpaceRequirement(); requiredBytes > 0 {
		if freeBytes, _ := measureFreeSpace(c.directory); freeBytes < requiredBytes {
			c.agent.Logger.Warn("deleting the data that the restored ledger lacks", "cell", c.name, "free_bytes", freeBytes, "required_bytes", requiredBytes)
			c.core.ReleaseUnknownObjects()
			c.core.Advance(now)
		}
	}
	c.updateRequestRate()
	c.setReceiveLimit(computeReceiveLimit(reading, c.core.GetFreeHeat()))
	c.updateAllowance(now, reading)
	if wakeAt := c.core.NextWakeTime(); wakeAt != core.Never {
		c.agent.timers.schedule(c, wakeAt)
	}
	if isYielding := c.core.IsPlatformEvacuating(); isYielding != c.isYielding {
		c.isYielding = isYielding
		maxPriority := checkpoint.Priority(math.MaxInt64)
		if isYielding {
			maxPriority = peer.ComputePriority(core.PurposePeriodic, 0) - 1
		}
		c.sendLimiter.SetMaxPriority(maxPriority)
		c.receiveLimiter.SetMaxPriority(maxPriority)
	}
	if c.advanced != nil {
		close(c.advanced)
		c.advanced = nil
	}
}

// waitUntil blocks until condition, which runs as input to the core, returns true.
func (c *cell) waitUntil(ctx context.Context, condition func() bool) error {
	for {
		c.mutex.Lock()
		if condition() {
			c.mutex.Unlock()
			c.applyInput(func(int64) {})
			return nil
		}
		if c.advanced == nil {
			c.advanced = make(chan struct{})
		}
		advanced := c.advanced
		c.mutex.Unlock()
		select {
		case <-advanced:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// close makes the cell start nothing more.
func (c *cell) close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
}

func (c *cell) setReading(reading core.Reading) {
	c.applyInput(func(int64) { c.reading = reading })
}

func (c *cell) StartOperation(operation *core.Operation) {
	parent := c.agent.ctx
	if operation.Kind == core.OperationCapture && operation.Purpose == core.PurposeResult {
		parent = context.WithoutCancel(parent) // A shutdown waits for it, or else the job would run again.
	}
	ctx, cancel := context.WithCancel(parent)
	c.cancels[operation] = cancel
	c.agent.goroutines.Go(func() {
		defer cancel()
		workers.GrowStack()
		defer c.agent.BeginWork(operation.DataBytes)()
		startedAt := time.Now()
		releasePower := c.acquirePower(ctx, operation)
		result := c.runOperation(ctx, operation)
		releasePower()
		c.recordOperation(ctx, operation, result, time.Since(startedAt))
		c.applyInput(func(now int64) {
			// A failure that the shutdown may have caused must not count. The core may still cancel such an operation.
			if parent.Err() == nil || operation.Kind == core.OperationCapture && result.Status == core.StatusOK {
				delete(c.cancels, operation)
				c.core.CompleteOperation(now, operation, result)
			}
		})
	})
}

func (c *cell) recordOperation(ctx context.Context, operation *core.Operation, result core.Result, duration time.Duration) {
	c.agent.metrics.recordOperation(operation, result, duration)
	level := slog.LevelDebug
	// A check that finds no copy is the normal start of a fetch, and a newer version may overtake a preparation.
	isExpected := result.Status == core.StatusLost &&
		(operation.Kind == core.OperationCheck && !operation.IsCounted || operation.Kind == core.OperationPrepare)
	if result.Status != core.StatusOK && ctx.Err() == nil && !isExpected {
		level = slog.LevelWarn
	}
	c.agent.Logger.Log(ctx, level, operation.Kind.String(), "cell", c.name, "id", operation.ID, "purpose", operation.Purpose,
		"status", result.Status.String(), "error", result.Message, "seconds", duration.Seconds(), "bytes_sent", result.BytesSent)
}

func (c *cell) CancelOperation(operation *core.Operation) { c.cancels[operation]() }

func (c *cell) SendReport(number uint64, report *ledgerpb.Report) {
	if request := report.GetCheckpoint(); request != nil {
		request.Usage = c.measureUsage(request.Instance)
	}
	c.session.queueReport(number, report)
}

func (c *cell) SetPowerShare(taskID uint64, share float64) { c.grantPower(c.workspaces[taskID], share) }

func (c *cell) SetDraw(draw core.Draw) {
	if draw.SendRate != c.draw.SendRate {
		c.sendLimiter.SetRate(float64(draw.SendRate))
	}
	c.draw = draw
	c.agent.sensor.queueDraw(c, draw)
}

func (c *cell) RecordEvent(event *umbrav1.JobEvent) { c.agent.sensor.queueEvent(event) }

func (c *cell) AcknowledgeRequests(taskID, requestID uint64) {
	c.workspaces[taskID].acknowledgedRequestID = requestID
}

func (c *cell) SaveExit(exit *ledgerpb.ExitReport) {
	exit.Usage = cmp.Or(exit.Usage, c.measureUsage(exit.Instance))
	c.agent.exits.saveExit(c.name, exit)
}

func (c *cell) ForgetExit(taskID uint64) { c.agent.exits.forgetExit(c.name, taskID) }
