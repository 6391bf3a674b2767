package shard

import (
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestQueueRotatesOnlyWhileCongested(t *testing.T) {
	queue := commandQueue{capacity: classTenant.getLimits().capacity}
	flood := strings.Repeat("a", maxOrderedCommands)
	// Each letter is a command of that tenant. The cases share the queue, which each leaves empty.
	for _, test := range []struct {
		name, arrivals, expected string
		waitTime                 int64
	}{
		{"long wait", "aaabbc", "abcaba", maxOrderedWait},
		{"short wait", "aaabbc", "aaabbc", maxOrderedWait - 1},
		{"long queue", flood + "b", "ab" + flood[1:], 0},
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
