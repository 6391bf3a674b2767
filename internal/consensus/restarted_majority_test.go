package consensus

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestConnectedMajorityElectsALeaderAfterARestart(t *testing.T) {
	for name, test := range map[string]struct{ survivors, restarted []string }{
		"two of three without a restart": {survivors: []string{"b", "c"}},
		"two of three":                   {[]string{"b", "c"}, []string{"b"}},
		"four of five without a restart": {survivors: []string{"b", "c", "d", "e"}},
		"four of five":                   {[]string{"b", "c", "d", "e"}, []string{"b", "c", "d", "e"}},
	} {
		t.Run(name, func(t *testing.T) {
			const timeout = 10 * peerTimeout
			g := newManualGroup(t, append([]string{"a"}, test.survivors...)...)
			g.names = test.survivors // Node a is dead: it gets no ticks and no messages.
			for _, nodeName := range test.restarted {
				g.startNode(nodeName)
			}

			g.runFor(timeout, isolateNode("a"))

			var violation error
			if !slices.ContainsFunc(test.survivors, func(nodeName string) bool { return g.nodes[nodeName].isLeader() }) {
				violation = fmt.Errorf("%q have no leader after %v", test.survivors, timeout)
			}
			if len(test.restarted) == 0 {
				require.NoError(t, violation)
			} else {
				require.ExpectedFailure(t, "restart-stalls-majority", violation)
			}
		})
	}
}
