package ledger

import (
	"runtime"
	"strings"
	"testing"
	"weak"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestTaskThatStaysDecodedKeepsNoOtherRecordAlive(t *testing.T) {
	decodeRecord := func(state *State, spec *ledgerpb.Spec) *ledgerpb.Task {
		encoded := require.Value((&ledgerpb.Transaction{Tasks: []*ledgerpb.Task{{Id: 1, Spec: spec}}}).MarshalVT())
		transaction, _, err := state.DecodeTransaction(encoded, nil)
		require.NoError(t, err)
		return transaction.Tasks[0]
	}
	largeSpec := &ledgerpb.Spec{OutputPaths: []string{strings.Repeat("x", MaxInlineSpecBytes)}}
	for _, spec := range []*ledgerpb.Spec{largeSpec, nil} {
		state := NewState()
		state.SetFollower(true)
		replaced, live := weak.Make(decodeRecord(state, &ledgerpb.Spec{Power: 1})), decodeRecord(state, spec)

		runtime.GC()

		if replaced.Value() != nil {
			t.Errorf("a record with a spec of %d bytes keeps another alive", spec.SizeVT())
		}
		runtime.KeepAlive(live)
	}
}
