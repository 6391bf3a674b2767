package convert

import (
	"math"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestTaskWithTimesAfterTheYear9999HasAJSONForm(t *testing.T) {
	for _, time := range []int64{maxTime + 1, math.MaxInt64} {
		segments := []*ledgerpb.Segment{{Start: time - 1, End: time}}
		task := &ledgerpb.Task{
			Spec:        &ledgerpb.Spec{EarliestStart: maxTime, Deadline: maxTime},
			Decision:    &ledgerpb.Decision{WindowStart: time, WindowEnd: time, SuggestedDeadline: time},
			Reservation: segments, Move: &ledgerpb.Move{Reservation: segments},
		}
		converted := ToAPITaskWithoutSpec(task, 1)
		converted.Spec = ToAPISpec(task.Spec)
		if _, err := protojson.Marshal(converted); err != nil {
			t.Errorf("time=%d: %v", time, err)
		}
	}
}
