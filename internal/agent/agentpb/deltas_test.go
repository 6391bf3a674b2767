package agentpb

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestDeltasReproduceEveryUpdate(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawText := func() string {
		return strings.Repeat(fmt.Sprint(random.IntN(20)), random.IntN([]int{1, 20, 300, 80_000}[random.IntN(4)]))
	}
	var sender, receiver DeltaCodec
	for range 5_000 {
		id := random.Uint64N(3)
		expected := &ScheduleUpdate{Cell: fmt.Sprint(random.IntN(2)), Full: random.IntN(50) == 0}
		switch random.IntN(8) {
		case 0:
			expected.RemovedTaskIds, expected.RemovedObjectIds = []uint64{id}, []uint64{id + 1}
		case 1:
			expected.Record = &ledgerpb.Cell{Name: drawText()}
		default:
			expected.Tasks = []*ledgerpb.Task{{Id: id, Revision: random.Uint64(), Failure: drawText()}}
			expected.Objects = []*ledgerpb.Object{{Id: id, Name: drawText()}}
		}
		sent, received := proto.CloneOf(expected), &ScheduleUpdate{}
		if random.IntN(5) == 0 {
			sender.Skip(sent)
		} else {
			sender.Encode(sent)
		}
		require.NoError(t, received.UnmarshalVT(require.Value(sent.MarshalVT())))
		if err := receiver.Decode(received); err != nil || !proto.Equal(received, expected) {
			t.Fatalf("decoded %d bytes with error %v, expected the %d sent", received.SizeVT(), err, expected.SizeVT())
		}
	}
}

func TestDeltaOfOneFieldIsSmall(t *testing.T) {
	task := &ledgerpb.Task{Id: 7, Tenant: "korin-survey", RequestId: "tile-0412"}
	for index := range int64(10) {
		task.Reservation = append(task.Reservation, &ledgerpb.Segment{Start: 1_800_000_000_000 + index*61_001, Power: 900_001 * index})
	}
	var sender DeltaCodec
	sender.Encode(&ScheduleUpdate{Tasks: []*ledgerpb.Task{task}})
	task.Reservation[5].Power++
	update := &ScheduleUpdate{Tasks: []*ledgerpb.Task{task}}
	if sender.Encode(update); update.SizeVT() > task.SizeVT()/4 {
		t.Errorf("the update has %d bytes, expected at most a quarter of the task's %d", update.SizeVT(), task.SizeVT())
	}
}
