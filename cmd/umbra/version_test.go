package main

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestVersionIsTheLatestRelease(t *testing.T) {
	release := regexp.MustCompile(`(?m)^## (\d+\.\d+\.\d+) `).FindSubmatch(require.Value(os.ReadFile("../../CHANGELOG.md")))[1]
	var output strings.Builder
	root := newRootCommand(&output)
	root.SetArgs([]string{"--version"})
	require.NoError(t, root.Execute())
	if expected := "umbra version " + string(release) + "\n"; output.String() != expected {
		t.Errorf("output = %q, expected %q", output.String(), expected)
	}
	if _, err := os.Stat("../../internal/harness/compatibility/testdata/" + string(release) + ".zip"); err != nil {
		t.Errorf("the release has no compatibility fixture: %v", err)
	}
}
