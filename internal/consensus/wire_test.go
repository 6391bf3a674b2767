package consensus

import (
	"bufio"
	"bytes"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/consensus/consensuspb"
)

func decodeMessage(data []byte) (Message, error) {
	return (&messageReader{source: bufio.NewReader(bytes.NewReader(data))}).readMessage()
}

// FuzzReadMessage checks that whatever decodes also survives a round trip.
func FuzzReadMessage(f *testing.F) {
	for _, message := range []Message{
		{Header: &consensuspb.Header{Group: 3, Body: &consensuspb.Header_Ping{Ping: &consensuspb.Ping{Sequence: 1}}}},
		{Header: &consensuspb.Header{}, Raft: &raftpb.Message{Type: raftpb.MsgApp.Enum(), Entries: []*raftpb.Entry{{Data: []byte("data")}}}},
	} {
		encoded, err := appendMessage(nil, message)
		require.NoError(f, err)
		f.Add(encoded)
	}
	f.Add([]byte("\xff\xff\xff\xff\xff\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, err := decodeMessage(data)
		if err != nil {
			return
		}
		encoded, err := appendMessage(nil, expected)
		require.NoError(t, err)
		actual, err := decodeMessage(encoded)
		if err != nil || !proto.Equal(actual.Header, expected.Header) || !proto.Equal(actual.Raft, expected.Raft) {
			t.Errorf("round trip = %v, %v; expected %v", actual, err, expected)
		}
	})
}
