package simulation

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/base/roundtrip"
	"github.com/kobalt-orbital/umbra/internal/harness/simulation/world"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	sessionTimeout = 2 * time.Second
	scrubInterval  = 5 * time.Second
)

// agent is one process of a cell: the production core.Cell, with a simulated
// session, job driver and chunk store around it. It implements core.Effects.
type agent struct {
	*world.Process
	cell      *cell
	fleet     *fleetWorkload
	core      *core.Cell
	bootID    uint64
	startedAt time.Duration
	wakeAt    int64
	draw      core.Draw
	// clockOffset is that of the last session.
	clockOffset int64

	jobs      map[uint64]*job
	cancelled map[*core.Operation]bool
	exitLog   exitLog
	session   *session
	// unreachableLeader is the target of a redirect that did not answer, or nil.
	unreachableLeader *server
	roundTrip         roundtrip.Estimator
}

// bootIDRandomBitCount is the number of low bits that distinguish the processes of one instant. The others are its time.
const bootIDRandomBitCount = 16

func (w *fleetWorkload) drawBootID() uint64 {
	return uint64(w.Now())<<bootIDRandomBitCount | w.Random.Uint64()>>(64-bootIDRandomBitCount)
}

func startAgent(c *cell) *agent {
	w := c.fleet
	a := &agent{
		cell: c, fleet: w, bootID: w.drawBootID(), startedAt: w.Now(), wakeAt: core.Never,
		jobs: map[uint64]*job{}, cancelled: map[*core.Operation]bool{},
	}
	config := core.Config{Name: c.name, BootID: a.bootID, StoredObjects: slices.Sorted(maps.Keys(c.disk.objects)), ScrubInterval: scrubInterval.Milliseconds()}
	config.Schedule = proto.CloneOf(c.disk.schedule)
	for _, id := range slices.Sorted(maps.Keys(c.disk.exits)) {
		config.Exits = append(config.Exits, proto.CloneOf(c.disk.exits[id]))
	}
	a.core, a.Process = core.NewCell(config, a), w.StartProcess(a.advance)
	if config.Schedule != nil {
		a.clockOffset = c.disk.scheduleClockOffset + w.Now().Milliseconds()
		a.core.SetClockOffset(a.clockOffset)
	}
	w.counters["points kept through a restart"] += len(a.core.ListSavedPoints())
	a.Run(func() { a.openSession(nil, nil) })
	a.Repeat(agentpb.HeartbeatInterval, a.maintainSession)
	a.Repeat(programInterval, a.runPrograms)
	return a
}

// getTime returns the agent's monotonic time in milliseconds.
func (a *agent) getTime() int64 { return (a.fleet.Now() - a.startedAt).Milliseconds() }

// advance runs after every input, and checks that the draw is within the sensed limits.
func (a *agent) advance() {
	reading := a.cell.getReading()
	a.core.SetReading(reading)
	a.core.Advance(a.getTime())
	a.checkGroundCell()
	if a.draw.Power > reading.Power || a.draw.Heat > reading.Heat {
		a.fleet.Failf("P2: %s draws %+v, but senses %+v", a.cell.name, a.draw, reading)
	}
	if wakeAt := max(a.core.NextWakeTime(), a.getTime()+1); wakeAt < a.wakeAt {
		a.wakeAt = wakeAt
		a.Schedule(time.Duration(wakeAt-a.getTime())*time.Millisecond, func() {
			if a.wakeAt == wakeAt {
				a.wakeAt = core.Never
			}
		})
	}
}

// session is an agent's stream to one server.
type session struct {
	server *server
	// unansweredTarget is server, if a redirect named it and it has not answered.
	unansweredTarget *server
	send             func(*agentpb.SessionRequest)
	close            func()
	lastMessageAt    time.Duration
	// clockOffset comes from the least delayed response.
	clockOffset int64
	// held is the schedule that the registration offered.
	held        agentpb.HeldSchedule
	hasSchedule bool
	// echoedTime is the ledger time of the response at lastMessageAt.
	echoedTime  int64
	silentCells []*agentpb.CellAddress
}

// sendRequest adds the fields of a heartbeat to request, and sends it.
func (a *agent) sendRequest(request *agentpb.SessionRequest) {
	s := a.session
	request.AwaitsSchedules, request.TimeoutAllowance = !s.hasSchedule, uint32(a.roundTrip.GetAllowance())
	request.EchoedTime, request.EchoDelay = s.echoedTime, uint32((a.fleet.Now() - s.lastMessageAt).Milliseconds())
	for _, silent := range s.silentCells {
		if a.findReachableAgent(silent.Cell) != nil {
			a.fleet.counters["neighbors vouched for"]++
			request.LiveNeighbors = append(request.LiveNeighbors, silent.Cell)
		}
	}
	s.send(request)
}

// openSession connects to target, or to a random server if it is nil. relay is nil for a direct connection.
func (a *agent) openSession(target, relay *server) {
	w, c := a.fleet, a.cell
	s := &session{lastMessageAt: w.Now(), unansweredTarget: target}
	if target == nil {
		target = world.DrawOne(w.World, w.servers...)
	}
	s.server = target
	w.Logf("%s: connects to %s", c.name, target.name)
	s.send, s.close = w.connectSessionThrough(relay, c, target, func(response *agentpb.SessionResponse) {
		a.Run(func() {
			if a.session == s {
				a.handleResponse(response)
			}
		})
	})
	a.session = s
	s.held = a.core.GetHeldSchedule()
	a.roundTrip.AddSample(c.links.ground.RoundTrip.Milliseconds()) // as TCP's handshake shows
	heldRecords := []*agentpb.HeldRecords{{Cell: c.name, Digests: s.held.ListDigests()}}
	a.sendRequest(&agentpb.SessionRequest{Shard: uint32(c.shard.id), HeldRecords: heldRecords, Registrations: []*ledgerpb.Registration{{
		AwaitsSchedule: true, AnnouncesContactReport: a.core.AnnounceContactReport(), Points: a.core.ListSavedPoints(),
		Cell: c.name, Platform: c.platform, Retained: a.core.ListRetained(), ScheduleSequence: a.core.GetScheduleSequence(),
		Agent: addCapabilities(c.name, &ledgerpb.Agent{Address: c.name, DiskId: c.disk.id, BootId: a.bootID, StorageBytes: 1 << 40, MemoryBytes: memoryBytes, IsGround: c.isGround()}),
	}}})
}

func (a *agent) closeSession() {
	if a.session != nil {
		a.session.close()
		a.session = nil
		a.core.EndSession(a.getTime())
	}
}

func (a *agent) maintainSession() {
	if a.session != nil && a.fleet.Now()-a.session.lastMessageAt < sessionTimeout+time.Duration(a.roundTrip.GetAllowance())*time.Millisecond {
		a.sendRequest(&agentpb.SessionRequest{})
		return
	}
	if a.session != nil && a.session.unansweredTarget != nil {
		a.unreachableLeader = a.session.unansweredTarget
	}
	a.closeSession()
	a.openSession(nil, nil)
}

func (a *agent) followRedirect(sender, leader *server) {
	var relay *server
	if leader == a.unreachableLeader {
		relay = sender
		a.fleet.counters["sessions relayed"]++
	}
	a.unreachableLeader = nil
	a.openSession(leader, relay)
}

func (a *agent) handleResponse(response *agentpb.SessionResponse) {
	if slices.ContainsFunc(response.Refusals, (*agentpb.RegistrationRefusal).GetIsDuplicate) {
		a.core.Relinquish()
	}
	if response.Redirect != nil || len(response.Refusals) > 0 {
		sender := a.session.server
		a.closeSession()
		if leader := response.Redirect.GetAddress(); leader != "" {
			a.followRedirect(sender, a.fleet.findServer(leader))
		}
		return
	}
	a.session.lastMessageAt, a.session.unansweredTarget = a.fleet.Now(), nil
	a.session.clockOffset = max(a.session.clockOffset, response.LedgerTime-a.getTime())
	a.clockOffset = a.session.clockOffset
	a.core.SetClockOffset(a.clockOffset)
	a.session.echoedTime = response.LedgerTime
	if response.RoundTrip != 0 {
		a.roundTrip.AddSample(int64(response.RoundTrip))
	}
	for _, update := range response.Updates {
		if update.Flags != nil {
			a.session.silentCells = update.Flags.SilentCells
		}
		if sentCount := len(update.Tasks); update.Full {
			a.session.held.Restore(update)
			a.fleet.counters["tasks kept on resumption"] += len(update.Tasks) - sentCount
			a.session.hasSchedule = true
			a.sendRequest(&agentpb.SessionRequest{})
		}
		a.cell.shard.checkCommitted("the schedule of "+a.cell.name, update.Tasks...)
		a.core.ApplyUpdate(update)
	}
	for _, result := range response.Results {
		a.fleet.Logf("%s: report %d: %v", a.cell.name, result.Number, result.Refusal)
		if result.Refusal == ledgerpb.Refusal_REFUSAL_STALE_EPOCH {
			a.fleet.counters["stale reports refused"]++
		}
		if result.Refusal == ledgerpb.Refusal_REFUSAL_NONE {
			a.core.ApplyResult(a.getTime(), result.Number)
		} else {
			a.core.ApplyRefusal(a.getTime(), result.Number, result.Refusal)
		}
	}
}

// SendReport implements core.Effects.
func (a *agent) SendReport(number uint64, report *ledgerpb.Report) {
	a.fleet.Logf("%s: report %d: %v", a.cell.name, number, report)
	a.cell.shard.recordInventory(report.GetInventory())
	if instance := report.GetJobEnd().GetInstance(); instance != nil {
		a.cell.shard.endReporterBootIDs[versionKey{id: instance.TaskId, epoch: instance.Epoch}] = a.bootID
	}
	if a.session != nil {
		a.sendRequest(&agentpb.SessionRequest{Reports: []*agentpb.NumberedReport{{Number: number, Report: proto.CloneOf(report)}}})
	}
}

// SetDraw implements core.Effects.
func (a *agent) SetDraw(draw core.Draw) { a.draw = draw }

// RecordEvent implements core.Effects.
func (a *agent) RecordEvent(event *umbrav1.JobEvent) {
	a.fleet.Logf("%s: %s epoch %d: %v", a.cell.name, event.RequestId, event.Epoch, event.Kind)
	a.checkDispatchedStart(event)
	a.checkHandoffStart(event)
	a.observeStageEvent(event)
}
