package convert

import (
	"math"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/raftlog"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// A cut replaces every task of a cell in one transaction.
func TestLargestCutFitsInALogEntry(t *testing.T) {
	// otherFieldBytes covers the names, the decision, the failure and the scalars.
	const otherFieldBytes = 8 << 10
	segment := &ledgerpb.Segment{Start: math.MaxInt64, End: math.MaxInt64, Power: math.MaxInt64, Heat: math.MaxInt64}
	output := &umbrav1.Output{Name: strings.Repeat("n", 255), SizeBytes: math.MaxInt64, Digest: strings.Repeat("d", 64)}
	reservation := slices.Repeat([]*ledgerpb.Segment{segment}, ledger.MaxSegments)
	taskBytes := maxSpecBytes + otherFieldBytes + proto.Size(&ledgerpb.Task{
		Reservation: reservation, Move: &ledgerpb.Move{Reservation: reservation},
		Checkpoint: &ledgerpb.Checkpoint{NewOutputs: slices.Repeat([]*umbrav1.Output{output}, ledger.MaxListedOutputs)},
	})
	if total := ledger.MaxTasksPerCell * taskBytes; total > raftlog.MaxEntryBytes {
		t.Errorf("%d tasks of %d bytes take %d, expected at most %d", ledger.MaxTasksPerCell, taskBytes, total, raftlog.MaxEntryBytes)
	}
}
