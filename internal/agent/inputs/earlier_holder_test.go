package inputs

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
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
		if err := copyContent(earlierHolderTree{}, &agentpb.InputSource{Path: "outputs", OutputRelay: relay}, t.TempDir(), map[string]copiedFile{}, nil); !errors.Is(err, expected) {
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

// interruptedRelay is a network whose only source is a relay of three files. Its second read fails after one byte.
type interruptedRelay struct {
	earlierHolderNetwork
	countingTree
	readPaths []string
}

func (r *interruptedRelay) OpenRelay(context.Context, *agentpb.InputSource) Tree { return r }

func (*interruptedRelay) PaceReception(context.Context, int) error { return nil }

func (*interruptedRelay) ListFiles() ([]checkpoint.FileInfo, error) {
	return []checkpoint.FileInfo{{Path: "outputs/a"}, {Path: "outputs/b"}, {Path: "outputs/c"}}, nil
}

// ReadFile returns path as the content.
func (r *interruptedRelay) ReadFile(path string, offset int64, consume func([]byte) error) error {
	r.readPaths = append(r.readPaths, path)
	if len(r.readPaths) == 2 {
		return errors.Join(consume([]byte(path[:1])), checkpoint.ErrUnreachable)
	}
	return consume([]byte(path[offset:]))
}

func TestInterruptedFetchSkipsItsFinishedFiles(t *testing.T) {
	relay, target := &interruptedRelay{}, &entry{directory: t.TempDir()}
	staging, source := NewStaging(nil, relay), &agentpb.InputSource{Path: "outputs", OutputRelay: &agentpb.ReadInputRequest{}}
	if err := staging.fetchContent(t.Context(), target, "", source); !errors.Is(err, ErrUnavailable) {
		t.Fatalf("error of the first fetch = %v, expected %v", err, ErrUnavailable)
	}

	require.NoError(t, staging.fetchContent(t.Context(), target, "", source))

	if expected := []string{"outputs/a", "outputs/b", "outputs/b", "outputs/c"}; !slices.Equal(relay.readPaths, expected) {
		t.Errorf("readPaths = %v, expected %v", relay.readPaths, expected)
	}
	for _, path := range relay.readPaths {
		if content := require.Value(os.ReadFile(filepath.Join(target.directory, path))); string(content) != path {
			t.Errorf("content = %q, expected %q", content, path)
		}
	}
}

func TestInterruptedFetchReplacesItsDamagedFiles(t *testing.T) {
	for name, damage := range map[string]func(path string) error{
		"truncated": func(path string) error { return os.Truncate(path, 0) },
		"missing":   os.Remove,
		"corrupt":   func(path string) error { return os.WriteFile(path, []byte("corrupted"), 0o600) },
	} {
		relay, target := &interruptedRelay{}, &entry{directory: t.TempDir()}
		staging, source := NewStaging(nil, relay), &agentpb.InputSource{Path: "outputs", OutputRelay: &agentpb.ReadInputRequest{}}
		if err := staging.fetchContent(t.Context(), target, "", source); !errors.Is(err, ErrUnavailable) {
			t.Fatalf("error of the first fetch = %v, expected %v", err, ErrUnavailable)
		}
		damagedPaths := []string{"outputs/a", "outputs/b"}
		for _, path := range damagedPaths {
			require.NoError(t, damage(filepath.Join(target.directory, path)))
		}

		require.NoError(t, staging.fetchContent(t.Context(), target, "", source))

		for _, path := range damagedPaths {
			if content, err := os.ReadFile(filepath.Join(target.directory, path)); string(content) != path {
				t.Errorf("%s: content = %q with error %v, expected %q", name, content, err, path)
			}
		}
	}
}

func TestFileDamagedDuringItsFetchIsNotCached(t *testing.T) {
	cache, relay := NewCache(t.TempDir(), nil), &interruptedRelay{readPaths: make([]string, 2)} // No read fails.
	target := &entry{cache: cache, directory: t.TempDir()}
	staging, source := NewStaging(cache, relay), &agentpb.InputSource{Path: "outputs", OutputRelay: &agentpb.ReadInputRequest{}}
	path := filepath.Join(target.directory, "outputs/a")
	fetchContent := func(e *entry) error { return staging.fetchContent(t.Context(), e, "", source) }
	cache.mutex.Lock()
	defer cache.mutex.Unlock()

	err := target.runFill(t.Context(), func(e *entry) error {
		return errors.Join(fetchContent(e), os.WriteFile(path, []byte("corrupted"), 0o600))
	})

	if err == nil || target.isComplete {
		t.Fatalf("error = %v and isComplete = %t, expected an error and false", err, target.isComplete)
	}
	require.NoError(t, target.runFill(t.Context(), fetchContent))
	if content := require.Value(os.ReadFile(path)); string(content) != "outputs/a" {
		t.Errorf("content = %q, expected %q", content, "outputs/a")
	}
}
