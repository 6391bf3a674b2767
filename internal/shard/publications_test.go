package shard

import (
	"errors"
	"fmt"
	"runtime"
	"sync"
	"testing"
	"time"
	"weak"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func makePublish(publications ...*ledgerpb.Publication) *ledgerpb.Command {
	return &ledgerpb.Command{Kind: &ledgerpb.Command_Publish{Publish: &ledgerpb.PublishCommand{Publications: publications}}}
}

// makeFleetPublish publishes limit and forecast for the first cellCount cells.
func makeFleetPublish(cellCount int, sequence uint64, limit int64, forecast ...*ledgerpb.LimitStep) *ledgerpb.Command {
	publications := make([]*ledgerpb.Publication, cellCount)
	for index := range publications {
		publications[index] = makePublication(index, sequence, limit)
		publications[index].Forecast = forecast
	}
	return makePublish(publications...)
}

func (f *fixture) expectPowerLimit(cellIndex int, expected int64) {
	f.t.Helper()
	if actual := f.state.Cell(makeRegistration(cellIndex).Cell).Record.Telemetry.PowerLimit; actual != expected {
		f.t.Errorf("power limit of cell %d = %d, expected %d", cellIndex, actual, expected)
	}
}

func TestOnlyTheNewestPublicationIsPlannedAndAnswersTheOlderOnes(t *testing.T) {
	f, _ := newLeader(t, 2)
	var replies []*reply
	for _, sequence := range []uint64{2, 3, 5, 5, 4} {
		replies = append(replies, f.enqueue(nil, makeFleetPublish(2, sequence, 1000*int64(sequence))))
	}
	firstSequence := f.state.Sequence()

	f.step()

	if count := f.state.Sequence() - firstSequence; count != 2 || replies[0].isDone {
		t.Errorf("%d transactions, answered before the commit = %t, expected one for each cell and no answer", count, replies[0].isDone)
	}
	f.expectPowerLimit(1, 5000)
	f.settle()
	for index, answer := range replies {
		if !answer.isDone || answer.err != nil || answer.results[0].Refusal != ledgerpb.Refusal_REFUSAL_NONE {
			t.Errorf("reply %d = %+v, expected a success", index, answer)
		}
	}
}

func TestSupersededPublicationIsFreedWhileItsCommandWaits(t *testing.T) {
	f, _ := newLeader(t, 1)
	older := makePublication(0, 2, 1000)
	reference := weak.Make(older)
	f.enqueue(nil, makePublish(older))
	f.enqueue(nil, makeFleetPublish(1, 3, 1000))

	runtime.GC()

	if reference.Value() != nil || f.Stats().QueuedCommands != 2 {
		t.Errorf("older publication = %v with %d queued commands, expected nil and 2", reference.Value(), f.Stats().QueuedCommands)
	}
}

func TestPublicationThatThePlannerWouldNotPreferSupersedesNoCut(t *testing.T) {
	for name, change := range map[string]func(*ledgerpb.Publication){
		"other publisher": func(publication *ledgerpb.Publication) { publication.Telemetry.Publisher = "other" },
		"other platform":  func(publication *ledgerpb.Publication) { publication.Platform = "p1" },
		"expired":         func(publication *ledgerpb.Publication) { publication.Telemetry.ValidUntil = 1 },
	} {
		t.Run(name, func(t *testing.T) {
			f, _ := newLeader(t, 1)
			first, cut, newer := makePublication(0, 2, 9000), makePublication(0, 3, 1000), makePublication(0, 4, 9000)
			first.Telemetry.Publisher, cut.Telemetry.Publisher, newer.Telemetry.Publisher = "own", "own", "own"
			change(newer)
			f.submit(makePublish(first))

			f.enqueue(nil, makePublish(newer))
			answer := f.enqueue(nil, makePublish(cut))
			f.settle()

			f.expectPowerLimit(0, 1000)
			if refusal := answer.results[0].Refusal; refusal != ledgerpb.Refusal_REFUSAL_NONE {
				t.Errorf("refusal of the cut = %v, expected none", refusal)
			}
		})
	}
}

func TestPresentCutPrecedesDistantForecastCuts(t *testing.T) {
	const cellCount = maxTurnCommands + 2
	f, _ := newLeader(t, cellCount)
	distant := f.enqueue(nil, makeFleetPublish(cellCount, 2, 2_000_000, &ledgerpb.LimitStep{Start: startTime + 3_600_000}))

	f.submit(makePublish(makePublication(cellCount-1, 3, 1000)))

	f.expectPowerLimit(cellCount-1, 1000)
	if f.publications.isEmpty() {
		t.Error("one turn planned every publication, expected some to remain")
	}
	if f.settle(); !distant.isDone {
		t.Error("the distant cuts were not answered")
	}
}

func TestNewLeaderShedsEncodedTasksOfSeveralCells(t *testing.T) {
	leader, f := newFollower(t), newFollower(t)
	leader.log.onPropose = func(data []byte) { f.log.events = append(f.log.events, f.makeEntry(leader.log.term, data)) }
	leader.leadCells(3)
	leader.submit(makeSubmit("a", "first"), makeSubmit("a", "second"), makeSubmit("a", "third"))
	leader.settle()
	f.step() // A follower holds its tasks only encoded.
	f.log.term = leader.log.term
	f.changeLeader(true)
	var background sync.WaitGroup
	defer background.Wait()
	f.runInBackground = background.Go // The workers stay inline for so few changes.

	answer := f.submit(makeFleetPublish(3, 2, 0))
	f.settle()

	if answer.results[0].Refusal != ledgerpb.Refusal_REFUSAL_NONE || f.state.TaskCount() != 3 {
		t.Errorf("%d live tasks with the result %v, expected 3 and a success", f.state.TaskCount(), answer.results[0])
	}
	for _, task := range f.state.Tasks() {
		if len(task.Reservation) > 0 {
			t.Errorf("task %q has the reservation %v, expected none", task.RequestId, task.Reservation)
		}
	}
}

func TestDeposedLeaderFailsTheWaitingPublications(t *testing.T) {
	f, _ := newLeader(t, 2)
	older, newer := f.enqueue(nil, makeFleetPublish(2, 2, 1000)), f.enqueue(nil, makeFleetPublish(2, 3, 1000))

	f.changeLeader(false)

	if !errors.Is(older.err, ErrNotLeader) || !errors.Is(newer.err, ErrNotLeader) || f.Stats().QueuedCommands != 0 {
		t.Errorf("errors = %v and %v with %d queued commands, expected ErrNotLeader and none", older.err, newer.err, f.Stats().QueuedCommands)
	}
}

func TestReportsWaitForACutForABoundedTime(t *testing.T) {
	const cellCount = 2*maxTurnCommands + 1
	f, _ := newLeader(t, cellCount)
	f.enqueue(nil, makeFleetPublish(cellCount, 2, 1000))
	f.submit(&ledgerpb.Command{Kind: &ledgerpb.Command_Report{Report: &ledgerpb.Report{Cell: "p0-c0"}}})
	if length := f.queues[classReport].length; length != 1 {
		t.Errorf("queued reports during the cut = %d, expected 1", length)
	}

	f.log.now += maxCutLead
	f.step()
	if reportCount := f.queues[classReport].length; reportCount != 0 || f.publications.isEmpty() {
		t.Errorf("%d reports and %d publications are queued after maxCutLead, expected only the latter", reportCount, len(f.publications.byKey))
	}
}

func TestReportsGetRareTurnsInALongCut(t *testing.T) {
	const cellCount = 5*maxTurnCommands + 1
	f, _ := newLeader(t, cellCount)
	f.submit(makeFleetPublish(cellCount, 2, 1000))
	for _, step := range []struct{ delay, expectedLength int64 }{{maxCutLead, 0}, {cutTurnInterval - 1, 1}, {1, 0}} {
		f.enqueue(nil, &ledgerpb.Command{Kind: &ledgerpb.Command_Report{Report: &ledgerpb.Report{Cell: "p0-c0"}}})
		f.log.now += step.delay
		f.step()
		if length := f.queues[classReport].length; int64(length) != step.expectedLength || f.publications.isEmpty() {
			t.Errorf("%d reports and %d publications are queued after %d ms, expected %d and some", length, len(f.publications.byKey), step.delay, step.expectedLength)
		}
	}
}

func TestProgressReportWaitsForACutLongerThanOtherReports(t *testing.T) {
	const cellCount = 3*maxTurnCommands + 1
	f, _ := newLeader(t, cellCount)
	f.submit(makeFleetPublish(cellCount, 2, 1000))
	f.enqueue(nil, &ledgerpb.Command{Kind: &ledgerpb.Command_Report{Report: &ledgerpb.Report{Cell: "p0-c0", Kind: &ledgerpb.Report_Progress{Progress: &ledgerpb.ProgressReport{}}}}})
	for _, step := range []struct{ delay, expectedLength int64 }{{maxCutLead, 1}, {maxLagDelay, 0}} {
		f.log.now += step.delay
		f.step()
		if length := f.queues[classLag].length; int64(length) != step.expectedLength || f.publications.isEmpty() {
			t.Errorf("%d reports and %d publications are queued after %d ms, expected %d and some", length, len(f.publications.byKey), step.delay, step.expectedLength)
		}
	}
	if f.settle(); f.Stats().SlowCuts != 1 {
		t.Errorf("slow cuts = %d, expected 1", f.Stats().SlowCuts)
	}
}

// busyLog has a clock on which each transaction of core takes 100 microseconds.
type busyLog struct {
	*scriptedLog
	core *Core
}

func (l busyLog) Now() time.Time {
	return l.scriptedLog.Now().Add(time.Duration(l.core.state.Sequence()) * 100 * time.Microsecond)
}

func TestSubmissionsShareTheLoopOnlyAtTheStartOfACut(t *testing.T) {
	const cellCount, submissionCount = 2000, 1000
	f, _ := newLeader(t, cellCount)
	f.SetLog(busyLog{f.log, f.Core})
	f.submit(makeFleetPublish(cellCount, 2, 1_000_000))
	countSubmissionsOfStep := func() int {
		for index := f.queues[classTenant].length; index < submissionCount; index++ {
			f.enqueue(nil, makeSubmit("a", fmt.Sprint(f.state.Sequence(), "-", index)))
		}
		f.step()
		return submissionCount - f.queues[classTenant].length
	}
	chunkSize := limitsByClass[classTenant].chunkSize

	if count := countSubmissionsOfStep(); count < minPreparedCuts/tenantShareDivisor {
		t.Errorf("%d submissions followed the first cells, expected at least %d", count, minPreparedCuts/tenantShareDivisor)
	}
	for _, entry := range f.publications.byKey {
		entry.dueTime -= maxSharedWait
	}
	if count := countSubmissionsOfStep(); count != chunkSize || f.publications.isEmpty() {
		t.Errorf("%d submissions followed the late cells, expected %d and more cells", count, chunkSize)
	}
}

func TestSubmissionsShareTheLoopThroughoutARampWhoseStepsOverlap(t *testing.T) {
	const cellCount, submissionCount = 1000, 100
	f, _ := newLeader(t, cellCount)
	f.SetLog(busyLog{f.log, f.Core})
	for sequence := uint64(2); f.cutStartTime == 0 || f.getTime()-f.cutStartTime < 2*maxSharedWait; sequence++ {
		f.enqueue(nil, makeFleetPublish(cellCount, sequence, 1_000_000-int64(sequence)))
		for index := f.queues[classTenant].length; index < submissionCount; index++ {
			f.enqueue(nil, makeSubmit("a", fmt.Sprint(sequence, "-", index)))
		}

		f.step()

		if count := submissionCount - f.queues[classTenant].length; count < minPreparedCuts/tenantShareDivisor || f.publications.isEmpty() {
			t.Fatalf("%d submissions followed step %d, expected at least %d and more cells", count, sequence, minPreparedCuts/tenantShareDivisor)
		}
		f.log.now += 100
		for _, data := range f.log.proposals {
			f.log.events = append(f.log.events, f.makeEntry(f.log.term, data))
		}
		f.log.proposals = nil
	}
}
