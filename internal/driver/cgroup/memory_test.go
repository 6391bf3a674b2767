package cgroup

import (
	"testing"

	"github.com/opencontainers/cgroups"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
)

func TestGroupDoesNotInheritADisabledOOMKiller(t *testing.T) {
	if FindOwnPaths().IsUnified() {
		t.Skip("only version 1 has oom_kill_disable")
	}
	delegated, err := Claim()
	sandboxtest.SkipIfUnavailable(t, err)
	parent := require.Value(CreateParent(delegated))
	defer func() { require.NoError(t, parent.Remove()) }()
	require.NoError(t, cgroups.WriteFile(parent.paths["memory"], "memory.oom_control", "1"))

	group := require.Value(parent.CreateGroup(1<<20, 1))

	if value, exists := group.readMemoryTable("memory.oom_control")["oom_kill_disable"]; !exists || value != 0 {
		t.Errorf("oom_kill_disable = %d, exists = %t, expected 0", value, exists)
	}
	require.NoError(t, group.Remove())
}
