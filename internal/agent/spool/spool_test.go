package spool

import (
	"os"
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestRepeatedAddReplacesADamagedCopy(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, Create(directory, "p0-c0"))
	addScene := func() Entry {
		return require.Value(Add(directory, "p0-c0", &Request{Tenant: "a", Name: "scene"}, strings.NewReader("pixels")))
	}
	require.NoError(t, os.WriteFile(addScene().GetContentPath(), []byte("Pixels"), 0o600))

	entry := addScene()

	if content := require.Value(os.ReadFile(entry.GetContentPath())); string(content) != "pixels" {
		t.Errorf("content = %q, expected the intact one", content)
	}
}

func TestAnswerToAnEarlierAddRemovesNoLaterOne(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, Create(directory, "p0-c0"))
	first, second := &Request{Tenant: "a", Name: "scene"}, &Request{Tenant: "a", Name: "scene"}
	entry := require.Value(Add(directory, "p0-c0", first, strings.NewReader("pixels")))
	require.Value(Add(directory, "p0-c0", second, strings.NewReader("pixels")))

	for _, step := range []struct {
		ingestID      string
		expectedCount int
	}{{first.IngestID, 1}, {second.IngestID, 0}} {
		require.NoError(t, entry.Remove(step.ingestID))
		if count := len(require.Value(ListEntries(directory, "p0-c0"))); count != step.expectedCount {
			t.Errorf("entry count = %d, expected %d", count, step.expectedCount)
		}
	}
}
