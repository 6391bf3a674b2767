package agent

import "testing"

func TestSessionReachesALeaderThatOnlyTheTargetOfAStaleRedirectKnows(t *testing.T) {
	servers := []string{"removed", "former", "dead"}
	redirects := map[string]string{"removed": "former", "former": "leader"}
	r := newReconnector(func(index int) string { return servers[index%len(servers)] }, 1)
	r.serverIndex, r.address = 0, servers[0]
	for range 2 * len(servers) {
		if r.planAttempt(attemptResult{redirect: redirects[r.address]}); r.address == "leader" {
			return
		}
	}
	t.Error("no attempt went to the leader")
}
