package shard

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/consensus"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store"
)

const startTime = 1_800_000_000_000

// scriptedLog commits an entry or confirms a read only when the test says so.
type scriptedLog struct {
	now        int64
	term       uint64
	lastIndex  uint64
	lastReadID uint64
	proposals  [][]byte
	events     []consensus.Event
	onPropose  func([]byte)
	lastStep   *consensus.ClockStep
}

func (l *scriptedLog) Propose(_ uint64, data []byte) error {
	if l.proposals = append(l.proposals, data); l.onPropose != nil {
		l.onPropose(data)
	}
	return nil
}

func (l *scriptedLog) TakeEvents() (events []consensus.Event) {
	events, l.events = l.events, nil
	return events
}

func (l *scriptedLog) RequestRead() uint64      { l.lastReadID++; return l.lastReadID }
func (l *scriptedLog) ReportDurable(uint64)     {}
func (l *scriptedLog) ReportSnapshotInstalled() {}
func (l *scriptedLog) Now() time.Time           { return time.UnixMilli(l.now) }

func (l *scriptedLog) LastClockStep() *consensus.ClockStep { return l.lastStep }

// stepClock sets the time as a running replica that follows a step does. Assigning now is like an outage or a restart.
func (l *scriptedLog) stepClock(newTime int64) {
	l.lastStep, l.now = &consensus.ClockStep{OldTime: l.Now(), NewTime: time.UnixMilli(newTime), WasOldTimeWitnessed: true}, newTime
}

type fixture struct {
	*Core
	t           testing.TB
	log         *scriptedLog
	records     *store.Store
	storeConfig store.Config
}

func newFollower(t testing.TB) *fixture {
	logger := slog.New(slog.DiscardHandler)
	config := store.Config{FS: vfs.NewMem(), Directory: "store", Logger: logger}
	records := require.Value(store.Open(config))
	f := &fixture{Core: require.Value(NewCore(records, logger)), t: t, log: &scriptedLog{now: startTime, term: 1, lastIndex: 1}, records: records, storeConfig: config}
	t.Cleanup(func() { f.records.Close() })
	f.SetLog(f.log)
	return f
}

// newLeader returns a leader whose cells p0-c0, p0-c1, ... have limits and one session.
func newLeader(t testing.TB, cellCount int) (*fixture, *testAgent) {
	f := newFollower(t)
	return f, f.leadCells(cellCount)
}

func (f *fixture) leadCells(cellCount int) *testAgent {
	f.changeLeader(true)
	agent := &testAgent{}
	agent.session = f.OpenSession(agent)
	publish, request := &ledgerpb.PublishCommand{}, &agentpb.SessionRequest{}
	for index := range cellCount {
		publish.Publications = append(publish.Publications, makePublication(index, 1, 2_000_000))
		request.Registrations = append(request.Registrations, makeRegistration(index))
	}
	f.submit(&ledgerpb.Command{Kind: &ledgerpb.Command_Publish{Publish: publish}})
	f.HandleSessionRequest(agent.session, request)
	f.settle()
	return agent
}

func makePublication(cellIndex int, sequence uint64, limit int64) *ledgerpb.Publication {
	registration := makeRegistration(cellIndex)
	return &ledgerpb.Publication{Cell: registration.Cell, Platform: registration.Platform, Telemetry: &ledgerpb.Telemetry{
		PublisherIncarnation: 1, Sequence: sequence, ValidUntil: startTime + 1e9, PowerLimit: limit, HeatLimit: limit, RatedPower: 2_000_000, RatedHeat: 2_000_000,
	}}
}

func makeRegistration(cellIndex int) *ledgerpb.Registration {
	platform := fmt.Sprintf("p%d", cellIndex/16)
	return &ledgerpb.Registration{Cell: fmt.Sprintf("%s-c%d", platform, cellIndex%16), Platform: platform, Agent: &ledgerpb.Agent{DiskId: 1, BootId: 1, StorageBytes: 20e12}}
}

func makeSubmit(tenant, requestID string) *ledgerpb.Command {
	return &ledgerpb.Command{Kind: &ledgerpb.Command_Submit{Submit: &ledgerpb.SubmitCommand{Tenant: tenant, RequestId: requestID, Spec: &ledgerpb.Spec{
		Power: 1000, MinPower: 1000, Heat: 1000, Duration: 60_000, MaxDuration: 60_000, Deadline: startTime + 1e7,
		MaxAttempts: 1, Priority: umbrav1.Priority_PRIORITY_STANDARD,
	}}}}
}

func makeCancel(tenant, requestID string) *ledgerpb.Command {
	return &ledgerpb.Command{Kind: &ledgerpb.Command_Cancel{Cancel: &ledgerpb.TaskKey{Tenant: tenant, RequestId: requestID}}}
}

func (f *fixture) step() {
	f.t.Helper()
	if err := f.Step(); err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) deliverEvent(event consensus.Event) {
	f.t.Helper()
	f.log.events = append(f.log.events, event)
	f.step()
}

func (f *fixture) changeLeader(isLocal bool) {
	f.log.term++
	f.deliverEvent(consensus.Event{Kind: consensus.EventLeadership, Position: consensus.Position{Term: f.log.term}, Leader: "any", Ready: isLocal})
}

func (f *fixture) makeEntry(term uint64, data []byte) consensus.Event {
	f.log.lastIndex++
	return consensus.Event{Kind: consensus.EventEntry, Position: consensus.Position{Index: f.log.lastIndex, Term: term}, Data: data}
}

func (f *fixture) commitProposal() {
	f.t.Helper()
	data := f.log.proposals[0]
	f.log.proposals = f.log.proposals[1:]
	f.deliverEvent(f.makeEntry(f.log.term, data))
}

func (f *fixture) confirmReads() {
	f.deliverEvent(consensus.Event{Kind: consensus.EventRead, ReadID: f.log.lastReadID})
}

// settle commits and confirms until the core has no more work.
func (f *fixture) settle() {
	for f.step(); len(f.log.proposals) > 0 || f.NextWakeTime() == 0; f.step() {
		for len(f.log.proposals) > 0 {
			f.commitProposal()
		}
	}
	f.confirmReads()
}

// reply is the state of a call's callback.
type reply struct {
	isDone  bool
	results []*ledgerpb.Result
	err     error
}

func (f *fixture) enqueue(lookup *store.Lookup, commands ...*ledgerpb.Command) *reply {
	r := &reply{}
	f.Submit(commands, lookup, func(results []*ledgerpb.Result, err error) {
		if r.isDone {
			f.t.Error("a call was answered twice")
		}
		*r = reply{true, results, err}
	})
	return r
}

func (f *fixture) submit(commands ...*ledgerpb.Command) *reply {
	r := f.enqueue(nil, commands...)
	f.step()
	return r
}

// testAgent is a SessionSink that keeps its responses.
type testAgent struct {
	session             *Session
	responses           []*agentpb.SessionResponse
	isStalled, isClosed bool
}

func (a *testAgent) IsReady() bool { return !a.isStalled }
func (a *testAgent) Send(response *agentpb.SessionResponse) {
	a.responses = append(a.responses, response)
}
func (a *testAgent) Close() { a.isClosed = true }

func (a *testAgent) takeUpdates() (updates []*agentpb.ScheduleUpdate) {
	for _, response := range a.responses {
		updates = append(updates, response.Updates...)
	}
	a.responses = nil
	return updates
}
