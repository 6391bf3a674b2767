package agent

import (
	"context"
	"io"
	"slices"
	"testing"

	"google.golang.org/grpc"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/base/require"
)

// fakeInputRelay serves files whose content is their path.
type fakeInputRelay struct {
	agentpb.InputServiceClient
	paths            []string
	isEarlierRelease bool
	callCount        int
}

type fakeInputStream struct {
	grpc.ClientStream
	responses []*agentpb.ReadInputResponse
}

func (r *fakeInputRelay) ReadInput(_ context.Context, request *agentpb.ReadInputRequest, _ ...grpc.CallOption) (agentpb.InputService_ReadInputClient, error) {
	r.callCount++
	responses := []*agentpb.ReadInputResponse{{Data: request.Path[request.Offset:]}}
	if request.ReadsFollowingFiles && !r.isEarlierRelease {
		for _, path := range r.paths[slices.Index(r.paths, string(request.Path))+1:] {
			responses = append(responses, &agentpb.ReadInputResponse{NextPath: []byte(path)}, &agentpb.ReadInputResponse{Data: []byte(path)})
		}
	}
	return &fakeInputStream{responses: responses}, nil
}

func (s *fakeInputStream) Recv() (response *agentpb.ReadInputResponse, _ error) {
	if len(s.responses) == 0 {
		return nil, io.EOF
	}
	response, s.responses = s.responses[0], s.responses[1:]
	return response, nil
}

func TestRelayedInputReadsConsecutiveFilesInOneCall(t *testing.T) {
	for name, test := range map[string]struct {
		isEarlierRelease  bool
		offsets           map[string]int64
		expectedContent   string
		expectedCallCount int
	}{
		"every file":     {false, map[string]int64{"ab": 0, "cd": 0, "ef": 0}, "ab,cd,ef,", 1},
		"skipped file":   {false, map[string]int64{"ab": 0, "ef": 0}, "ab,ef,", 2},
		"resumed file":   {false, map[string]int64{"ab": 0, "cd": 1, "ef": 0}, "ab,d,ef,", 3},
		"earlier server": {true, map[string]int64{"ab": 0, "cd": 0, "ef": 0}, "ab,cd,ef,", 3},
	} {
		relay := &fakeInputRelay{paths: []string{"ab", "cd", "ef"}, isEarlierRelease: test.isEarlierRelease}
		tree, content := &relayedInput{ctx: t.Context(), client: relay, request: &agentpb.ReadInputRequest{}}, ""
		for _, path := range relay.paths {
			if offset, isRead := test.offsets[path]; isRead {
				require.NoError(t, tree.ReadFile(path, offset, func(data []byte) error {
					content += string(data)
					return nil
				}))
				content += ","
			}
		}
		if content != test.expectedContent || relay.callCount != test.expectedCallCount {
			t.Errorf("%s: content = %q in %d calls, expected %q in %d", name, content, relay.callCount, test.expectedContent, test.expectedCallCount)
		}
	}
}
