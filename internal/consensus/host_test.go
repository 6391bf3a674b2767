package consensus

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.uber.org/goleak"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// smallLimits makes a few dozen entries span several segments and leave the cache.
var smallLimits = Limits{SegmentBytes: 256, CachedBytes: 1, RetainedBytes: 1, MaxRetainedBytes: 1024}

func TestGroupReplicatesAndSurvivesFullRestart(t *testing.T) {
	for _, names := range [][]string{{"a"}, {"a", "b", "c"}, {"a", "b", "c", "d", "e"}} {
		cluster := newTestCluster(t, smallLimits, names...)
		expected := cluster.commitValues("before", 20)
		servers := cluster.listServers()
		for _, server := range servers {
			server.stop()
		}
		for _, server := range servers {
			cluster.restartServer(server)
		}
		cluster.checkValues(append(expected, cluster.commitValues("after", 3)...))
	}
}

func TestGroupSurvivesLeaderCrash(t *testing.T) {
	cluster := newTestCluster(t, smallLimits, "a", "b", "c")
	expected := cluster.commitValues("before", 3)
	cluster.checkValues(expected)
	leader, term := cluster.waitForLeader()
	leader.stop()
	expected = append(expected, cluster.commitValues("after", 100)...)
	cluster.restartServer(leader)
	cluster.checkValues(expected)

	leader, _ = cluster.waitForLeader()
	if err := leader.group.Propose(term, []byte("stale")); !errors.Is(err, ErrNotLeader) {
		t.Errorf("Propose in an old term: error = %v, expected %v", err, ErrNotLeader)
	}
}

func TestReplicaRejoinsAfterDiskDamage(t *testing.T) {
	corruptFirstSegment := func(t *testing.T, directory, _ string) {
		segments, err := filepath.Glob(filepath.Join(directory, logDirectoryName, "*.wal"))
		require.NoError(t, err)
		data, err := os.ReadFile(segments[0])
		require.NoError(t, err)
		data[40] ^= 1
		require.NoError(t, os.WriteFile(segments[0], data, 0o600))
	}
	eraseLog := func(t *testing.T, directory, _ string) { require.NoError(t, os.RemoveAll(directory)) }
	restoreBackup := func(t *testing.T, directory, backup string) {
		require.NoError(t, errors.Join(os.RemoveAll(directory), os.Rename(backup, directory)))
	}
	for name, testCase := range map[string]struct {
		damageLog   func(t *testing.T, directory, backup string)
		selectState func(old, current machineState) machineState
	}{
		"empty disk":          {eraseLog, func(_, _ machineState) machineState { return machineState{} }},
		"empty log":           {eraseLog, func(_, current machineState) machineState { return current }},
		"empty state machine": {func(*testing.T, string, string) {}, func(_, _ machineState) machineState { return machineState{} }},
		"corrupt log":         {corruptFirstSegment, func(_, current machineState) machineState { return current }},
		"rolled-back disk":    {restoreBackup, func(old, _ machineState) machineState { return old }},
		"rolled-back log":     {restoreBackup, func(_, current machineState) machineState { return current }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := newTestCluster(t, smallLimits, "a", "b", "c")
			expected := cluster.commitValues("old", 10)
			cluster.checkValues(expected)
			victim := cluster.waitForFollower()
			victim.stop()
			backup, oldState := filepath.Join(t.TempDir(), "backup"), victim.machine.getState()
			require.NoError(t, os.CopyFS(backup, os.DirFS(victim.directory)))
			victim = cluster.restartServer(victim)
			expected = append(expected, cluster.commitValues("new", 30)...)
			cluster.checkValues(expected)
			waitUntil(t, "the log is compacted", func() bool { return victim.group.Status().FirstIndex > 2 })

			victim.stop()
			testCase.damageLog(t, victim.directory, backup)
			cluster.startServer(victim.name, GroupConfig{Directory: victim.directory}, testCase.selectState(oldState, victim.machine.getState()))
			cluster.checkValues(expected)
		})
	}
}

func TestFollowerCatchesUpOnEvictedEntries(t *testing.T) {
	for _, isLeaderLogDamaged := range []bool{false, true} {
		cluster := newTestCluster(t, Limits{SegmentBytes: 256, CachedBytes: 1}, "a", "b", "c")
		cluster.checkValues(nil)
		victim := cluster.waitForFollower()
		victim.stop()
		expected := cluster.commitValues("value", 50)
		leader, _ := cluster.waitForLeader()
		if isLeaderLogDamaged {
			segments, err := filepath.Glob(filepath.Join(leader.directory, logDirectoryName, "*.wal"))
			require.NoError(t, errors.Join(err, os.Truncate(segments[len(segments)/2], 0)))
		}
		leader.group.updateNode((*Node).Tick)

		victim = cluster.restartServer(victim)

		cluster.checkValues(expected)
		if hasSnapshot := victim.group.Status().FirstIndex > 2; hasSnapshot != isLeaderLogDamaged {
			t.Errorf("hasSnapshot = %v, expected %v", hasSnapshot, isLeaderLogDamaged)
		}
	}
}

func TestLargeSnapshotIsNotRepeated(t *testing.T) {
	cluster := newTestCluster(t, smallLimits, "a", "b", "c")
	expected := cluster.commitValues(strings.Repeat("x", 100*int(smallLimits.MaxRetainedBytes)), 1)
	cluster.checkValues(expected)
	var snapshotCount atomic.Int64
	transfer, finishTransfer := context.WithCancel(t.Context())
	cluster.onSnapshot = func() {
		snapshotCount.Add(1)
		<-transfer.Done()
	}
	victim := cluster.waitForFollower()
	victim.stop()
	cluster.startServer(victim.name, GroupConfig{Directory: t.TempDir()}, machineState{})
	waitUntil(t, "a snapshot is received", func() bool { return snapshotCount.Load() > 0 })

	expected = append(expected, cluster.commitValues(strings.Repeat("y", int(smallLimits.MaxRetainedBytes)), 10)...)
	leader, _ := cluster.waitForLeader()
	leader.group.updateNode((*Node).Tick)
	finishTransfer()

	cluster.checkValues(expected)
	if count := snapshotCount.Load(); count != 1 {
		t.Errorf("snapshotCount = %d, expected 1", count)
	}
}

func TestWipedFollowerRejoinsWithoutElection(t *testing.T) {
	cluster := newTestCluster(t, Limits{}, "a", "b", "c")
	expected := cluster.commitValues("before", 3)
	cluster.checkValues(expected)
	_, expectedTerm := cluster.waitForLeader()
	victim := cluster.waitForFollower()
	victim.stop()

	cluster.startServer(victim.name, GroupConfig{Directory: t.TempDir()}, machineState{})
	cluster.checkValues(expected)
	cluster.checkValues(append(expected, cluster.commitValues("after", 3)...))

	if _, term := cluster.waitForLeader(); term != expectedTerm {
		t.Errorf("term = %d, expected %d", term, expectedTerm)
	}
}

func TestGroupGrowsTransfersAndShrinks(t *testing.T) {
	cluster, ctx := newTestCluster(t, smallLimits, "a"), t.Context()
	expected := cluster.commitValues("value", 20)
	for _, name := range []string{"b", "c"} {
		cluster.startServer(name, GroupConfig{Directory: t.TempDir()}, machineState{})
		require.NoError(t, cluster.getServer("a").group.ChangeMembership(ctx, AddLearner, name))
		require.NoError(t, cluster.getServer("a").group.ChangeMembership(ctx, PromoteLearner, name))
	}
	first := cluster.getServer("a")
	if err := first.group.ChangeMembership(ctx, RemoveMember, "a"); !errors.Is(err, ErrInvalidMember) {
		t.Errorf("RemoveMember(leader) error = %v, expected %v", err, ErrInvalidMember)
	}
	require.NoError(t, first.group.CheckRestart("a"))
	require.NoError(t, first.group.TransferLeadership(ctx, "b"))
	second, _ := cluster.waitForLeader()
	require.NoError(t, second.group.ChangeMembership(ctx, RemoveMember, "a"))
	waitUntil(t, "a knows of its removal", func() bool { return first.group.Status().Removed })
	require.NoError(t, errors.Join(first.group.Close(), os.RemoveAll(first.directory)))
	first.stop()

	cluster.checkValues(append(expected, cluster.commitValues("last", 1)...))
	if err := second.group.CheckRestart("c"); !errors.Is(err, ErrUnsafe) {
		t.Errorf("CheckRestart with two voters: error = %v, expected %v", err, ErrUnsafe)
	}
}

func TestForcedRecoveryOverrulesFormerMembers(t *testing.T) {
	cluster := newTestCluster(t, smallLimits, "a", "b", "c")
	expected := cluster.commitValues("kept", 10)
	cluster.checkValues(expected)
	survivor := cluster.waitForFollower()
	survivor.stop()
	cluster.commitValues("lost", 30)
	others := cluster.listServers()
	for _, server := range others {
		server.stop()
	}

	survivor = cluster.startServer(survivor.name, GroupConfig{Directory: survivor.directory, ForceRecovery: true}, survivor.machine.getState())
	expected = append(expected, cluster.commitValues("recovered", 1)...)
	survivor = cluster.restartServer(survivor)
	cluster.waitForLeader()
	for _, server := range others {
		cluster.restartServer(server)
		require.NoError(t, survivor.group.ChangeMembership(t.Context(), AddLearner, server.name))
		require.NoError(t, survivor.group.ChangeMembership(t.Context(), PromoteLearner, server.name))
	}
	cluster.checkValues(expected)
}

func TestHostReportsUnknownGroup(t *testing.T) {
	unknownGroups := make(chan GroupID, 16)
	receiver := NewHost(HostConfig{Name: "b", OnUnknownGroup: func(id GroupID) { unknownGroups <- id }})
	defer receiver.Close()
	sender := NewHost(HostConfig{Name: "a", FS: vfs.NewMem(), Dial: func(context.Context, string) (net.Conn, error) {
		local, remote := net.Pipe()
		go receiver.Accept("a", remote)
		return local, nil
	}})
	defer sender.Close()
	require.NoError(t, Bootstrap(sender.config.FS, "group", []string{"a", "b"}))
	_, err := sender.OpenGroup(GroupConfig{ID: 7, Directory: "group"})
	require.NoError(t, err)

	if id := <-unknownGroups; id != 7 {
		t.Errorf("OnUnknownGroup received group %d, expected 7", id)
	}
	if _, err := sender.OpenGroup(GroupConfig{ID: 7, Directory: "other"}); !errors.Is(err, ErrAlreadyExists) {
		t.Errorf("second OpenGroup error = %v, expected %v", err, ErrAlreadyExists)
	}
}

func TestBootstrapRefusesBadInput(t *testing.T) {
	fs, voters := vfs.NewMem(), []string{"a", "b", "c"}
	for _, invalid := range [][]string{nil, {""}, append(slices.Clone(voters), "a")} {
		if err := Bootstrap(fs, "group", invalid); !errors.Is(err, ErrInvalidMember) {
			t.Errorf("Bootstrap(%q) error = %v, expected %v", invalid, err, ErrInvalidMember)
		}
	}
	require.NoError(t, Bootstrap(fs, "group", voters))
	if err := Bootstrap(fs, "group", voters); !errors.Is(err, ErrAlreadyExists) {
		t.Errorf("second Bootstrap error = %v, expected %v", err, ErrAlreadyExists)
	}
}
