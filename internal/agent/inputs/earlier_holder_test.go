package inputs

import (
	"errors"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
)

// earlierHolderTree is a tree without files on an agent of an earlier release.
type earlierHolderTree struct{ Tree }

func (earlierHolderTree) ListFiles() ([]checkpoint.FileInfo, error) { return nil, nil }

func (earlierHolderTree) ListEmptyDirectories() ([]string, error) {
	return nil, checkpoint.ErrNoDirectoryList
}

func TestCopyFromAnEarlierHolderIsIncompleteIfARelayCanCompleteIt(t *testing.T) {
	for relay, expected := range map[*agentpb.ReadInputRequest]error{nil: nil, {}: checkpoint.ErrNoDirectoryList} {
		if err := copyContent(earlierHolderTree{}, &agentpb.InputSource{Path: "outputs", OutputRelay: relay}, t.TempDir(), nil); !errors.Is(err, expected) {
			t.Errorf("error with output_relay=%v is %v, expected %v", relay, err, expected)
		}
	}
}
