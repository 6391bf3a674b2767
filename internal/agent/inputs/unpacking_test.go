package inputs

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/harness/imagetest"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// cachedNetwork locates one input, which is already in the cache.
type cachedNetwork struct {
	Network
	source *agentpb.InputSource
}

func (n cachedNetwork) LocateInputs(context.Context, *agentpb.LocateInputsRequest) ([]*agentpb.InputSource, error) {
	return []*agentpb.InputSource{n.source}, nil
}

// stageArchive returns the sizes that Stage has asked to reserve, and what it has added to the cache.
func stageArchive(t *testing.T, archive []byte, form ledgerpb.InputForm, reservationErr error) (requestedSizes []int64, writtenBytes int64) {
	t.Helper()
	cache, source := NewCache(t.TempDir(), &testBudget{unreservedBytes: 1 << 30}), &agentpb.InputSource{Path: "archive"}
	require.Value(cache.acquire(t.Context(), computeKey("", source), func(e *entry) error {
		return os.WriteFile(filepath.Join(e.directory, source.Path), archive, 0o600)
	}))
	initialBytes := measureTree(cache.directory)
	task := &ledgerpb.Task{Spec: &ledgerpb.Spec{Inputs: []*ledgerpb.Input{{Path: "input", Form: form}}}}
	err := NewStaging(cache, cachedNetwork{source: source}).Stage(t.Context(), task, &driver.Job{}, func(byteCount int64) error {
		requestedSizes = append(requestedSizes, byteCount)
		return reservationErr
	})
	if !errors.Is(err, reservationErr) {
		t.Fatalf("error = %v, expected %v", err, reservationErr)
	}
	return requestedSizes, measureTree(cache.directory) - initialBytes
}

// cacheOverheadBytes allows for the directories of the cache entries of one input.
const cacheOverheadBytes = 8 * blockBytes

func TestStagingReservesWhatItUnpacks(t *testing.T) {
	const directory, image = ledgerpb.InputForm_INPUT_FORM_DIRECTORY, ledgerpb.InputForm_INPUT_FORM_IMAGE
	buildImage := func(layers ...[]byte) []byte {
		return require.Value(os.ReadFile(imagetest.WriteLayout(t, imagetest.Build(t, nil, layers...))))
	}
	layer := parseEntries("d/e/a:1000000")
	for name, test := range map[string]struct {
		archive      []byte
		form         ledgerpb.InputForm
		requestCount int
	}{
		"directory":      {layer, directory, 1},
		"hard links":     {parseEntries("a:1000000 b=a c=a d=a"), directory, 1},
		"image":          {buildImage(layer, parseEntries("b:500000")), image, 1},
		"repeated layer": {buildImage(layer, parseEntries("b=d/e/a"), layer), image, 2},
	} {
		sizes, writtenBytes := stageArchive(t, test.archive, test.form, nil)
		if lastSize := sizes[len(sizes)-1]; len(sizes) != test.requestCount || writtenBytes > lastSize+cacheOverheadBytes || lastSize > 2*writtenBytes {
			t.Errorf("%s: requested %v and wrote %d bytes, expected %d requests, of which the last covers them", name, sizes, writtenBytes, test.requestCount)
		}
	}
}

func TestStagingUnpacksNothingWithoutAReservation(t *testing.T) {
	if _, writtenBytes := stageArchive(t, parseEntries("a:1000000"), ledgerpb.InputForm_INPUT_FORM_DIRECTORY, context.Canceled); writtenBytes > cacheOverheadBytes {
		t.Errorf("wrote %d bytes", writtenBytes)
	}
}

func TestSmallFilesCountByTheirSizeAgainstTheLimit(t *testing.T) {
	var entries strings.Builder
	for index := range 100 {
		fmt.Fprintf(&entries, "%d:10 ", index)
	}
	require.NoError(t, extractTar(t.Context(), bytes.NewReader(parseEntries(entries.String())), t.TempDir(), unpackLimit{1000, testLimit.chargeBytes}))
}
