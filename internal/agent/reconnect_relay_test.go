package agent

import (
	"fmt"
	"testing"
)

func TestRelayPrecedesTheCellTimeoutDespiteASecondSilentServer(t *testing.T) {
	for _, serverCount := range []int{3, 5} {
		for silentIndex := 1; silentIndex < serverCount; silentIndex++ {
			runReconnections(t, func(t *testing.T, r *reconnector) {
				r.chooseServer = func(index int) string { return fmt.Sprint("server-", index%serverCount) }
				last := reconnect(t, r, attemptResult{}, "server-0")
				reconnect(t, r, last, "server-0", "server-0", r.chooseServer(silentIndex))
			})
		}
	}
}

func TestRelayPrecedesTheCellTimeoutWhenALinkFailsAgain(t *testing.T) {
	runReconnections(t, func(t *testing.T, r *reconnector) {
		r.address = "server-1"
		r.planAttempt(attemptResult{redirect: "server-0"})
		r.planAttempt(attemptResult{hasTimedOut: true})
		last := reconnect(t, r, attemptResult{redirect: "server-0"}, "server-0")
		reconnect(t, r, last, "server-0", "server-0", "server-1")
	})
}

func TestServerThatDoesNotRelayIsAskedOnce(t *testing.T) {
	r := newTestReconnector(64)
	redirector := r.address
	for _, isExpected := range []bool{true, false} {
		r.planAttempt(attemptResult{redirect: "leader"})
		if r.planAttempt(attemptResult{hasTimedOut: true}); (r.address == redirector) != isExpected {
			t.Fatalf("address = %s after a redirect from %s, expected a return: %v", r.address, redirector, isExpected)
		}
	}
}
