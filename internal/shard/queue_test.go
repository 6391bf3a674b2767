package shard

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestQueueRotatesOnlyWhileCongested(t *testing.T) {
	queue := commandQueue{capacity: limitsByClass[classTenant].capacity}
	flood := strings.Repeat("a", maxOrderedCommands)
	// Each letter is a command of that tenant. The cases share the queue, which each leaves empty.
	for _, test := range []struct {
		name, arrivals, expected string
		waitTime                 int64
	}{
		{"long wait", "aaabbc", "abcaba", maxOrderedWait},
		{"short wait", "aaabbc", "aaabbc", maxOrderedWait - 1},
		{"long queue", "b" + flood + "b", "bab" + flood[1:], 0},
		{"tenants with nothing queued", flood[:minSparseBacklog] + "bbc", "bc" + flood[:minSparseBacklog] + "b", 0},
	} {
		for _, tenant := range test.arrivals {
			queue.push(&newCall([]*ledgerpb.Command{makeSubmit(string(tenant), "x")}, nil, nil).commands[0])
		}
		var actual strings.Builder
		for queue.length > 0 {
			for _, queued := range queue.popChunk(make([]*queuedCommand, 0, 4), test.waitTime) {
				actual.WriteString(queued.command.GetSubmit().Tenant)
			}
		}
		if actual.String() != test.expected {
			t.Errorf("%s: order = %.10s, expected %.10s", test.name, actual.String(), test.expected)
		}
	}
}

func TestReportYieldsToABacklogForABoundedTime(t *testing.T) {
	f, agent := newLeader(t, 64)
	f.submit(makeSubmit("a", "x"))
	f.settle()
	// The window of a slow log takes the whole backlog.
	f.pipeline.window = commitWindow{minLatency: time.Second}
	backlog := make([]*ledgerpb.Command, 4*maxTurnCommands)
	for index := range backlog {
		backlog[index] = makeSubmit("b", strconv.Itoa(index))
	}
	f.enqueue(nil, backlog...)
	f.HandleSessionRequest(agent.session, &agentpb.SessionRequest{Reports: []*agentpb.NumberedReport{makeExit(f.state.FindTask("a", "x"), f.log.now)}})

	for _, waitTime := range []int64{minBacklogTime, maxReportDelay - 1, maxReportDelay} {
		f.log.now = startTime + waitTime
		f.step()
		if hasExited, expected := f.state.FindTask("a", "x") == nil, waitTime == maxReportDelay; hasExited != expected || f.queues[classTenant].length == 0 {
			t.Errorf("after %d ms: exited = %t with %d commands queued, expected %t and a backlog", waitTime, hasExited, f.queues[classTenant].length, expected)
		}
	}
}

func makeDrawReports(cell string, count int) (reports []*agentpb.NumberedReport) {
	for range count {
		reports = append(reports, &agentpb.NumberedReport{Report: &ledgerpb.Report{Cell: cell, Kind: &ledgerpb.Report_Draw{Draw: &ledgerpb.DrawReport{}}}})
	}
	return reports
}

func TestBacklogOfOneCellDelaysOnlyItsOwnReports(t *testing.T) {
	f, agent := newLeader(t, 2)
	for index := range 2 {
		submit := makeSubmit("a", strconv.Itoa(index))
		submit.GetSubmit().Spec.Power, submit.GetSubmit().Spec.MinPower = 1_500_000, 1_500_000
		f.submit(submit)
	}
	f.settle()
	first, second := f.state.FindTask("a", "0"), f.state.FindTask("a", "1")
	reports := append(makeDrawReports(first.Cell, 2*maxTurnCommands), makeExit(first, f.log.now), makeExit(second, f.log.now))
	f.HandleSessionRequest(agent.session, &agentpb.SessionRequest{Reports: reports})

	f.log.now += maxOrderedWait
	f.step()

	if f.state.Task(first.Id) == nil || f.state.Task(second.Id) != nil {
		t.Errorf("tasks = %v and %v, expected only the second to have exited", f.state.Task(first.Id), f.state.Task(second.Id))
	}
}

// advancingLog is a scriptedLog whose clock advances by a millisecond with each reading.
type advancingLog struct{ *scriptedLog }

func (l advancingLog) Now() time.Time {
	l.now++
	return l.scriptedLog.Now()
}

func TestLateReportsGetMostOfTheLoop(t *testing.T) {
	for waitTime, isLate := range map[int64]bool{maxReportDelay: false, lateReportTime: true} {
		f, agent := newLeader(t, 1)
		f.HandleSessionRequest(agent.session, &agentpb.SessionRequest{Reports: makeDrawReports("p0-c0", maxTurnCommands)})
		f.log.now += waitTime
		for index := range maxTurnCommands {
			f.enqueue(nil, makeSubmit("a", strconv.Itoa(index)))
		}
		f.SetLog(advancingLog{f.log})

		f.step()

		reportCount, submitCount := maxTurnCommands-f.queues[classReport].length, maxTurnCommands-f.queues[classTenant].length
		if submitCount == 0 || reportCount > 8*submitCount != isLate {
			t.Errorf("after %d ms: a turn ran %d reports and %d submissions, expected some of the latter, and over 8 reports for each = %t", waitTime, reportCount, submitCount, isLate)
		}
	}
}

func TestManyTenantsGetAWiderWindowThanAFlood(t *testing.T) {
	f, _ := newLeader(t, 64)
	for index := range 2 * sharedWindowFactor * minWindowCommands / 32 {
		commands := make([]*ledgerpb.Command, 32)
		for offset := range commands {
			commands[offset] = makeSubmit(fmt.Sprint("tenant-", index), strconv.Itoa(offset))
		}
		f.enqueue(nil, commands...)
	}
	for f.NextWakeTime() == 0 {
		f.step()
	}
	if actual, expected := f.countUncommitted(), sharedWindowFactor*minWindowCommands; actual != expected {
		t.Errorf("%d transactions are uncommitted, expected %d", actual, expected)
	}
}

func TestWindowFollowsTheLatencyOfTheLog(t *testing.T) {
	f, _ := newLeader(t, 64)
	for _, latency := range []int64{1, 6, 1} {
		// Two periods replace every earlier sample.
		for range 3 {
			f.log.now += latencyPeriod.Milliseconds()
			f.submit(makeSubmit("a", fmt.Sprint(f.log.now)))
			f.log.now += latency
			f.settle()
		}
		backlog := make([]*ledgerpb.Command, 4000)
		for index := range backlog {
			backlog[index] = makeSubmit("b", fmt.Sprint(f.log.now, "-", index))
		}
		for f.submit(backlog...); f.NextWakeTime() == 0; {
			f.step()
		}
		if actual, expected := f.countUncommitted(), max(minWindowCommands, commandsPerMillisecond*int(latency-1)); actual != expected {
			t.Errorf("latency %d ms: %d transactions are uncommitted, expected %d", latency, actual, expected)
		}
		quietID := fmt.Sprint(f.log.now)
		if f.submit(makeSubmit("quiet", quietID)); f.state.FindTask("quiet", quietID) == nil {
			t.Errorf("latency %d ms: the quiet tenant's command was not executed, expected it to pass the full window", latency)
		}
		f.settle()
	}
}
