package shard

import (
	"errors"
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

func TestFollowerAppliesTheSingleCopyThatAnEarlierLeaderCommittedDuringMaintenance(t *testing.T) {
	transaction := &ledgerpb.Transaction{Sequence: 1, Objects: []*ledgerpb.Object{{
		Id: 1, Tenant: "a", Name: "artifact", Content: &ledgerpb.Content{Epoch: 1, Sequence: 1, ResultTree: []byte("result")},
		Replicas: []*ledgerpb.Replica{{Cell: "p0-c0", Incarnation: 1, Grant: 1, Verified: true}},
	}}}
	for index := range 4 {
		transaction.Cells = append(transaction.Cells, &ledgerpb.Cell{
			Name: fmt.Sprint("p0-c", index), Platform: "p0", Incarnation: 1, Agent: &ledgerpb.Agent{},
			Liveness: ledgerpb.Liveness_LIVENESS_CONNECTED, Draining: index > 0, DrainsForMaintenance: index > 0,
		})
	}
	if _, err := ledger.NewState().Apply(transaction); !errors.Is(err, ledger.ErrInsufficientCopies) {
		t.Errorf("a leader's Apply returned %v, expected %v", err, ledger.ErrInsufficientCopies)
	}
	f := newFollower(t)
	batch := &storepb.Batch{FormatVersion: BatchFormatVersion, Term: 1, Transactions: []*ledgerpb.Transaction{transaction}}
	f.log.events = append(f.log.events, f.makeEntry(1, require.Value(proto.Marshal(batch))))

	require.NoError(t, f.Step())

	if copyCount, _ := f.state.CountRequiredCopies(); f.state.Object(1) == nil || copyCount != ledger.RequiredCopies {
		t.Errorf("object = %v with %d required copies, expected the artifact, and %d for later versions", f.state.Object(1), copyCount, ledger.RequiredCopies)
	}
}
