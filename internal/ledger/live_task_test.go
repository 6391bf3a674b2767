package ledger

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestSplitAroundSpecIsTheEncodingWithoutTheSpec(t *testing.T) {
	for _, labelBytes := range []int{0, 200, 2 * MaxInlineSpecBytes} {
		task := newJob(jobID, "p0-c0", startTime, 9000, 600)
		task.Spec = &pb.Spec{Labels: map[string]string{"a": strings.Repeat("x", labelBytes), "b": "y"}}
		expected := require.Value(ReplaceSpec(task, nil).MarshalVT())
		for _, live := range []LiveTask{WrapTask(task), WrapTask(ReplaceSpec(task, nil)), {encoded: encodeTask(task).encoded}} {
			if actual := slices.Concat(live.SplitAroundSpec()); !bytes.Equal(actual, expected) {
				t.Errorf("label_bytes=%d: encoding = %x, expected %x", labelBytes, actual, expected)
			}
		}
	}
}
