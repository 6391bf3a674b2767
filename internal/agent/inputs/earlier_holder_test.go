package inputs

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/base/require"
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

// countingTree has one file and one empty directory. It counts its reads of the file.
type countingTree struct {
	readCount *int
	listErr   error
}

func (countingTree) ListFiles() ([]checkpoint.FileInfo, error) {
	return []checkpoint.FileInfo{{Path: "outputs/file"}}, nil
}

func (c countingTree) ListEmptyDirectories() ([]string, error) {
	if c.listErr != nil {
		return nil, c.listErr
	}
	return []string{"outputs/empty"}, nil
}

func (c countingTree) ReadFile(string, int64, func([]byte) error) error {
	*c.readCount++
	return nil
}

func (countingTree) Close() {}

// earlierHolderNetwork has replicas on agents of an earlier release, and a relay that lists empty directories.
type earlierHolderNetwork struct {
	Network
	readCount int
}

func (*earlierHolderNetwork) OpenOwnCopy(context.Context, *agentpb.InputSource) (Tree, error) {
	return nil, checkpoint.ErrNotFound
}

func (n *earlierHolderNetwork) OpenReplica(context.Context, *agentpb.InputHolder, *agentpb.InputSource) (Tree, error) {
	return countingTree{readCount: &n.readCount, listErr: checkpoint.ErrNoDirectoryList}, nil
}

func (n *earlierHolderNetwork) OpenRelay(context.Context, *agentpb.InputSource) Tree {
	return countingTree{readCount: &n.readCount}
}

func TestFetchFromEarlierHoldersReadsEachFileOnce(t *testing.T) {
	network, target := &earlierHolderNetwork{}, &entry{directory: t.TempDir()}
	source := &agentpb.InputSource{Path: "outputs", Replicas: []*agentpb.InputHolder{{}, {}, {}}, OutputRelay: &agentpb.ReadInputRequest{}}

	require.NoError(t, NewStaging(nil, network).fetchContent(t.Context(), target, "", source))

	if network.readCount != 1 {
		t.Errorf("readCount = %d, expected 1", network.readCount)
	}
	for _, name := range []string{"outputs/file", "outputs/empty"} {
		_, err := os.Stat(filepath.Join(target.directory, name))
		require.NoError(t, err)
	}
}
