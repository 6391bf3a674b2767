package exec

import (
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/driver/cgroup"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
)

func TestDriverUsesDelegatedCgroupsUnlessTheyAreDisabled(t *testing.T) {
	t.Parallel()
	_, err := cgroup.Claim()
	sandboxtest.SkipIfUnavailable(t, err)
	for isDisabled, expected := range map[bool]string{false: "cgroup v", true: "polling: the agent runs with --disable-cgroups"} {
		d, err := New(Config{DisableCgroups: isDisabled})
		sandboxtest.SkipIfUnavailable(t, err)
		if limiter := d.DescribeLimiter(); !strings.HasPrefix(limiter, expected) {
			t.Errorf("limiter with DisableCgroups=%t = %q, expected %q", isDisabled, limiter, expected)
		}
	}
}
