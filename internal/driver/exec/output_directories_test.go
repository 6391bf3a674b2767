package exec

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func declareOutput(spec *ledgerpb.Spec) { spec.OutputPaths = []string{"out"} }

func TestSymlinkInsideAnOutputCountsAsItsDirectory(t *testing.T) {
	j := startScript(t, "mkdir -p out/run; touch out/run/a; ln -s run out/latest", declareOutput)
	j.requireSuccess()
	if names, expected := j.pause(), []string{"out/latest/a", "out/run/a"}; !slices.Equal(names, expected) {
		t.Errorf("outputs = %q, expected %q", names, expected)
	}
}

func TestSymlinkCycleInsideAnOutputIsNamed(t *testing.T) {
	j := startScript(t, "mkdir -p out/run; touch out/run/a; ln -s .. out/run/parent", declareOutput)
	_, err := j.awaitResult()
	if names := j.pause(); !strings.Contains(fmt.Sprint(err), `"out/run/parent"`) || !slices.Equal(names, []string{"out/run/a"}) {
		t.Errorf("error = %v, outputs = %q, expected the symlink's name and one output", err, names)
	}
}

func TestParentsOfOutputNamesCountTowardTheQuota(t *testing.T) {
	const depth = 100
	set := require.Value(openOutputSet(driver.Job{ResultDirectory: t.TempDir(), ScratchDirectory: t.TempDir()}, 0))
	set.quotaBytes = 1 << 20
	var err error
	stagedCount := 0
	for ; stagedCount < 20; stagedCount++ {
		if _, err = set.stageOutput(t.Context(), fmt.Sprint(stagedCount, strings.Repeat("/a", depth)), strings.NewReader("")); err != nil {
			break
		}
	}
	if expected := (1000 + 256) / depth; !errors.Is(err, errOutputLimit) || stagedCount != expected {
		t.Errorf("error = %v after %d outputs, expected the output limit after %d", err, stagedCount, expected)
	}
}
