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
