package exec

import (
	"slices"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestDeclaredOutputFollowsSymlinksAsTheJobDoes(t *testing.T) {
	for script, expected := range map[string][]string{
		"ln -s $PWD/run/a out":                         {"out"},
		"ln -s $PWD/run out":                           {"out/a"},
		"ln -s $PWD/run last; ln -s last/../run/a out": {"out"},
		"mkdir out; ln -s $PWD/run/a out/b":            {"out/b"},
		"ln -s $PWD/out out":                           nil,
		"ln -s $PWD/../state2/run/a out":               nil,
		"ln -s ${PWD}run/a out":                        nil,
		"ln -s /run/a out":                             nil,
	} {
		j := startScript(t, "mkdir run; touch run/a; "+script, func(spec *ledgerpb.Spec) { spec.OutputPaths = []string{"out"} })
		exit, err := j.awaitResult()
		if names := j.pause(); !slices.Equal(names, expected) || (exit == driver.Exit{} && err == nil) != (expected != nil) {
			t.Errorf("%s: exit = %+v, error = %v, outputs = %q, expected %q", script, exit, err, names, expected)
		}
	}
}
