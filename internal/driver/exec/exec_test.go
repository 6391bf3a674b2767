package exec

import (
	"context"
	"fmt"
	"net"
	"os"
	osexec "os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/driver/jobapi"
	"github.com/kobalt-orbital/umbra/internal/driver/joblog"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// Inside a sandbox, "umbra" is this test binary.
func TestMain(m *testing.M) {
	if filepath.Base(os.Args[0]) != "umbra" {
		engineDirectory = require.Value(os.MkdirTemp("", "engine"))
		defer os.RemoveAll(engineDirectory)
		m.Run()
		return
	}
	if err := runJobHelper(os.Args[1], os.Args[2:]); err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
}

func runJobHelper(action string, arguments []string) error {
	client, err := jobapi.NewClient()
	if err != nil {
		return err
	}
	switch action {
	case "stage":
		return client.StageOutput(context.Background(), arguments[0], os.Stdin)
	case "epoch":
		epoch, err := client.GetEpoch(context.Background())
		fmt.Println(epoch)
		return err
	case "dial":
		_, err := net.Dial("tcp", arguments[0])
		return err
	case "allocate":
		memory := slices.Repeat([]byte{1}, 200<<20)
		time.Sleep(time.Hour)
		return fmt.Errorf("kept %d bytes", len(memory))
	case "detach": // leaves memory that no process maps
		id, err := unix.SysvShmGet(unix.IPC_PRIVATE, 30<<20, 0o600)
		if err != nil {
			return err
		}
		memory, err := unix.SysvShmAttach(id, 0, 0)
		clear(memory)
		return err
	case "buffer":
		return fillSocketBuffers()
	case "syscalls":
		return checkRefusedCalls()
	case "wake":
		return runWithWakeTimer()
	case "spawn": // os/exec uses vfork
		for {
			if err := osexec.Command("sh", "-c", "echo x >> file").Run(); err != nil {
				return err
			}
		}
	}
	return client.Checkpoint(context.Background())
}

func fillSocketBuffers() error {
	data := make([]byte, 100<<10)
	for range 1500 {
		pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
		if err == nil {
			_, err = unix.Write(pair[0], data)
		}
		if err != nil {
			return err
		}
	}
	time.Sleep(time.Minute)
	return nil
}

func checkRefusedCalls() error {
	for number, expected := range map[uintptr]unix.Errno{
		unix.SYS_PTRACE: unix.ENOSYS, unix.SYS_IO_URING_SETUP: unix.ENOSYS, unix.SYS_KEYCTL: unix.ENOSYS, unix.SYS_PRLIMIT64: unix.EPERM,
		unix.SYS_FSETXATTR: unix.EOPNOTSUPP, unix.SYS_IO_SETUP: unix.ENOSYS,
	} {
		if _, _, errno := unix.Syscall6(number, 1, 0, 0, 0, 0, 0); errno != expected {
			return fmt.Errorf("system call %d returned errno %d, expected %d", number, int(errno), int(expected))
		}
	}
	return nil
}

// runWithWakeTimer keeps postponing a POSIX timer that sends SIGCONT, so the timer
// fires shortly after each stop.
func runWithWakeTimer() error {
	event := [16]int32{2: int32(unix.SIGCONT)} // struct sigevent
	delay := unix.ItimerSpec{Value: unix.NsecToTimespec(20e6)}
	var timer int32
	_, _, errno := unix.Syscall(unix.SYS_TIMER_CREATE, unix.CLOCK_MONOTONIC, uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&timer)))
	for errno == 0 {
		_, _, errno = unix.Syscall6(unix.SYS_TIMER_SETTIME, uintptr(timer), 0, uintptr(unsafe.Pointer(&delay)), 0, 0, 0)
		fmt.Print(".")
		time.Sleep(time.Millisecond)
	}
	return errno
}

// testJob is an instance and its host.
type testJob struct {
	driver.Job
	driver.Instance
	t               testing.TB
	exits           chan driver.Exit
	checkpoints     chan []string
	checkpointDelay atomic.Int64
	hasEnded        atomic.Bool
	// checkpointedState is the file "state" as the last checkpoint saw it.
	checkpointedState atomic.Value
	// onCheckpoint, if set, is called during the pause of each requested checkpoint.
	onCheckpoint            func()
	allowsInconsistentCalls atomic.Bool
	savedLogs               map[string]string
	// startup holds a request until Instance is assigned, since a restored mailbox delivers one during Start.
	startup sync.WaitGroup
}

func (j *testJob) NotifyEnd() { j.hasEnded.Store(true) }

func (j *testJob) NotifyExit(exit driver.Exit) { j.exits <- exit }

func (j *testJob) GetTask() *ledgerpb.Task { return j.Task }

func (j *testJob) ReadSavedLog(_ context.Context, fileName string) []byte {
	return []byte(j.savedLogs[fileName])
}

func (j *testJob) GetLeaseExpiry() time.Time {
	return time.Now().Add(time.Minute)
}

func (j *testJob) RequestLocalPoint(ctx context.Context) error { return j.RequestCheckpoint(ctx) }

func (j *testJob) RequestCheckpoint(context.Context) error {
	j.startup.Wait()
	time.Sleep(time.Duration(j.checkpointDelay.Load()))
	names := j.pause()
	j.checkpointedState.Store(j.readState("state"))
	if j.onCheckpoint != nil {
		j.onCheckpoint()
	}
	j.checkpoints <- names
	if !j.isConsistent() && !j.allowsInconsistentCalls.Load() {
		_, failure := j.Instance.(driver.Imaging).DescribeImage()
		j.t.Errorf("the state is not consistent during a checkpoint request; image failure = %q", failure)
	}
	j.Resume()
	return nil
}

func (j *testJob) isConsistent() bool { return j.Instance.(driver.Cooperating).IsStateConsistent() }

// pause returns the names of the newly staged outputs.
func (j *testJob) pause() (names []string) {
	outputs, err := j.Pause(j.t.Context(), 0)
	if err != nil {
		j.t.Error(err)
	}
	for _, output := range outputs {
		names = append(names, output.Name)
	}
	return names
}

func (j *testJob) readLog(stream string) string {
	content, _ := os.ReadFile(filepath.Join(j.ResultDirectory, driver.LogDirectoryName, fmt.Sprintf("%s.%d.0", stream, j.Task.Epoch)))
	return string(content)
}

func (j *testJob) readState(name string) string {
	content, _ := os.ReadFile(filepath.Join(j.StateDirectory, name))
	return string(content)
}

// awaitResult returns the job's exit and, after status 0, the error of staging its declared outputs.
func (j *testJob) awaitResult() (exit driver.Exit, err error) {
	if exit = <-j.exits; exit == (driver.Exit{}) {
		_, err = j.Instance.(driver.Cooperating).StageDeclaredOutputs(j.t.Context())
	}
	return exit, err
}

func (j *testJob) requireSuccess() {
	j.t.Helper()
	if exit, err := j.awaitResult(); exit != (driver.Exit{}) || err != nil {
		j.t.Fatalf("exit = %+v, error = %v, stdout = %q, stderr = %q", exit, err, j.readLog(joblog.Stdout), j.readLog(joblog.Stderr))
	}
}

func startScript(t *testing.T, script string, options ...func(*ledgerpb.Spec)) *testJob {
	t.Helper()
	d, err := New(Config{})
	sandboxtest.SkipIfUnavailable(t, err)
	j := newTestJob(t, &ledgerpb.Task{Spec: newLedgerSpec(script, options...), Epoch: 3})
	j.start(d)
	return j
}

func newLedgerSpec(script string, options ...func(*ledgerpb.Spec)) *ledgerpb.Spec {
	spec := &ledgerpb.Spec{
		StateBytes: 64 << 20, MemoryBytes: 1 << 30,
		Exec: &umbrav1.ExecJob{Command: []string{"sh", "-ec", script}, Env: map[string]string{"GREETING": "hello"}},
	}
	for _, option := range options {
		option(spec)
	}
	return spec
}

func newTestJob(t testing.TB, task *ledgerpb.Task) *testJob {
	j := &testJob{t: t, exits: make(chan driver.Exit, 1), checkpoints: make(chan []string, 10)}
	j.Job = driver.Job{
		Task: task, Host: j,
		StateDirectory: t.TempDir(), ResultDirectory: t.TempDir(), InputDirectory: t.TempDir(), ScratchDirectory: t.TempDir(),
	}
	require.NoError(t, os.WriteFile(filepath.Join(j.InputDirectory, "input"), []byte("data"), 0o644))
	return j
}

func (j *testJob) start(d *Driver) {
	j.t.Helper()
	j.startup.Add(1)
	defer j.startup.Done()
	var err error
	j.Instance, err = d.Start(j.t.Context(), j.Job)
	require.NoError(j.t, err)
	j.t.Cleanup(j.Stop)
	j.SetPowerShare(1)
}

func TestJobGetsItsEnvironmentInputsAndLogs(t *testing.T) {
	j := startScript(t, `test "$PWD" = "$UMBRA_STATE_DIR"; echo $GREETING $UMBRA_EPOCH $(cat $UMBRA_INPUT_DIR/input) $(id -un)
		echo problem > /dev/stderr; echo saved > file; exit 7`)
	exit := <-j.exits
	actual := []string{fmt.Sprint(exit.Code) + exit.Failure, j.readLog(joblog.Stdout), j.readLog(joblog.Stderr), j.readState("file")}
	if expected := []string{"7", "hello 3 data job\n", "problem\n", "saved\n"}; !slices.Equal(actual, expected) {
		t.Errorf("exit, stdout, stderr, file = %q, expected %q", actual, expected)
	}
}

func TestJobSeesNothingOutsideItsSandbox(t *testing.T) {
	secretPath := filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.WriteFile(secretPath, nil, 0o644))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	neighbor := osexec.CommandContext(t.Context(), "sleep", "600")
	require.NoError(t, neighbor.Start())
	t.Cleanup(func() { _ = neighbor.Wait() })
	inherited, err := unix.Open(filepath.Dir(secretPath), unix.O_DIRECTORY, 0) // without O_CLOEXEC
	require.NoError(t, err)
	defer unix.Close(inherited)
	for _, forbidden := range []string{
		"cat " + secretPath, "cat /proc/1/root" + secretPath, "ls -L /proc/1/fd/3", fmt.Sprint("kill -0 ", neighbor.Process.Pid),
		"umbra dial " + listener.Addr().String(), "touch $UMBRA_INPUT_DIR/input", "touch /file", "test -w /usr",
		fmt.Sprintf("cat /proc/self/fd/%d/key", inherited), "ls -l /proc/self/fd/ | grep socket",
		"unshare --user true", "grep 'CapEff:.*[1-9a-f]' /proc/self/status",
	} {
		t.Run(forbidden[:5], func(t *testing.T) { startScript(t, "if "+forbidden+"; then exit 1; fi").requireSuccess() })
	}
}

func TestDriverRefusesPrivateDirectoryThatJobsCanSee(t *testing.T) {
	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink("/usr/lib", link))
	for _, directory := range []string{"/usr/local/not-created-yet", link} {
		if _, err := New(Config{PrivateDirectories: []string{directory}}); err == nil || !strings.Contains(err.Error(), directory) {
			t.Errorf("error = %v, expected one that names %s", err, directory)
		}
	}
}

func TestJobOverItsLimitFails(t *testing.T) {
	for script, expected := range map[string]string{
		"for i in 1 2 3 4; do umbra detach; done; sleep 600":             "memory_bytes=104857600",
		"seq 9000 | xargs touch":                                         "state_bytes=1000000",
		"umbra allocate":                                                 "memory_bytes=104857600",
		"head -c 2000000 /dev/zero > file; sleep 600":                    "state_bytes=1000000",
		"head -c 2000000 /dev/zero > file":                               "state_bytes=1000000",
		"exec 3>file; rm file; head -c 2000000 /dev/zero >&3; sleep 600": "state_bytes=1000000",
		"head -c 200000000 /dev/zero > /tmp/file || sleep 600":           "memory_bytes=104857600",
	} {
		j := startScript(t, script, func(spec *ledgerpb.Spec) { spec.StateBytes, spec.MemoryBytes = 1_000_000, 100<<20 })
		if exit := <-j.exits; !strings.Contains(exit.Failure, expected) {
			t.Errorf("%s: exit = %+v, expected a failure that names %s", script, exit, expected)
		}
	}
}

func TestJobIsInterruptedIfAgentLacksDescriptorsForItsOutputs(t *testing.T) {
	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	for _, destination := range []string{"> report", "| umbra stage report"} {
		// The data exceeds the buffers of a socket, so the agent has accepted the call by then. Only a repeated output needs another descriptor.
		j := startScript(t, "head -c 8M /dev/zero | umbra stage report; { head -c 8M /dev/zero; echo > written; until test -d exhausted; do sleep 0.01; done; } "+destination,
			func(spec *ledgerpb.Spec) { spec.OutputPaths = []string{"report"} })
		require.WaitUntil(t, "the job has written its data", func() bool { return j.readState("written") != "" })
		require.NoError(t, syscall.Setrlimit(unix.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max}))
		require.NoError(t, os.Mkdir(filepath.Join(j.StateDirectory, "exhausted"), 0o755))
		exit, err := j.awaitResult()
		require.NoError(t, syscall.Setrlimit(unix.RLIMIT_NOFILE, &limit))
		if isDeclared := destination == "> report"; exit != (driver.Exit{Interrupted: !isDeclared}) || driver.IsExhaustion(err) != isDeclared {
			t.Errorf("%s: exit = %+v, error = %v, expected an interruption, or an error that the agent retries", destination, exit, err)
		}
	}
}

func TestCopyingWithAttributesWorksWithoutExtendedOnes(t *testing.T) {
	j := startScript(t, "mkdir a; echo > a/file; chmod 640 a/file; cp -a a b; cp -p b/file c; mv c /tmp; sed -i s/a/b/ /tmp/c; stat -c %a /tmp/c")
	if j.requireSuccess(); j.readLog(joblog.Stdout) != "640\n" || j.readLog(joblog.Stderr) != "" {
		t.Errorf("stdout = %q, stderr = %q, expected only the mode 640", j.readLog(joblog.Stdout), j.readLog(joblog.Stderr))
	}
}

func TestJobAtItsStorageLimitSucceeds(t *testing.T) {
	startScript(t, "head -c 1000000 /dev/zero > file; ln file link; truncate -s 1G sparse",
		func(spec *ledgerpb.Spec) { spec.StateBytes = 1_000_000 }).requireSuccess()
}

func TestMissingCommandFailsWithItsName(t *testing.T) {
	j := startScript(t, "", func(spec *ledgerpb.Spec) { spec.Exec.Command = []string{"no-such-program"} })
	if exit := <-j.exits; exit.Code != 127 || !strings.Contains(exit.Failure, "no-such-program") {
		t.Errorf("exit = %+v", exit)
	}
}

func TestPauseHaltsEveryProcessAndDrainsLogs(t *testing.T) {
	j := startScript(t, `umbra spawn & setsid umbra spawn & while :; do echo x; echo x >> printed; sleep 0.001; done`)
	for range 30 {
		before := j.readState("file")
		require.WaitUntil(t, "the job writes", func() bool { return j.readState("file") != before })
		j.pause()
		file, log := j.readState("file"), j.readLog(joblog.Stdout)
		time.Sleep(10 * time.Millisecond)
		if j.readState("file") != file || j.readLog(joblog.Stdout) != log || len(log) < len(j.readState("printed")) {
			t.Fatal("the directories changed during a pause, or the log is behind the state")
		}
		j.Resume()
	}
}

func TestThrottledJobKeepsItsShareAndSuspendedJobStops(t *testing.T) {
	const coreCount, measuredTime, burstTime = 0.2, time.Second, 300 * time.Millisecond
	j := startScript(t, `until test -e proceed; do sleep 0.1; done; while :; do count=$((count + 1)); test $((count % 1000)) != 0 || echo x >> file; done`)
	j.SetPowerShare(coreCount / float64(runtime.NumCPU()))
	require.NoError(t, os.WriteFile(filepath.Join(j.StateDirectory, "proceed"), nil, 0o644))
	var usage driver.Usage
	require.WaitUntil(t, "the job has used its CPU time", func() bool {
		usage, _ = j.Instance.(driver.Metered).GetUsage()
		return usage.CPUTime >= measuredTime
	})
	if actual := float64(usage.CPUTime-burstTime) / float64(usage.Age); actual > coreCount {
		t.Errorf("the job used %.2f cores, expected at most %v", actual, coreCount)
	}
	j.SetPowerShare(0)
	require.WaitUntil(t, "the job stops writing", func() bool {
		before := j.readState("file")
		time.Sleep(300 * time.Millisecond)
		return j.readState("file") == before
	})
}

func TestJobCannotWakeItselfWithSIGCONT(t *testing.T) {
	j := startScript(t, "umbra wake")
	for range 3 {
		before := j.readLog(joblog.Stdout)
		require.WaitUntil(t, "the timer is set", func() bool { return j.readLog(joblog.Stdout) != before })
		j.pause()
		before = j.readLog(joblog.Stdout)
		time.Sleep(300 * time.Millisecond)
		if after := j.readLog(joblog.Stdout); after != before {
			t.Fatalf("the job printed %d bytes while it was stopped", len(after)-len(before))
		}
		j.Resume()
	}
}

func TestThrottlingKeepsSignalsAndTheJobsOwnStops(t *testing.T) {
	j := startScript(t, `sleep 600 & stopped=$!; kill -STOP $stopped
		count=0; trap 'count=$((count + 1))' USR1
		until test -e proceed; do sent=$((sent + 1)); kill -USR1 $$; echo > started; done
		test $count = $sent; grep -q '^State:.[Tt]' /proc/$stopped/status`)
	j.SetPowerShare(0.5)
	require.WaitUntil(t, "the job has started", func() bool { return j.readState("started") != "" })
	for range 50 {
		j.pause()
		j.Resume()
		time.Sleep(2 * time.Millisecond)
	}
	require.NoError(t, os.WriteFile(filepath.Join(j.StateDirectory, "proceed"), nil, 0o644))
	j.requireSuccess()
}

func TestFilterRefusesSystemCalls(t *testing.T) {
	j := startScript(t, "umbra syscalls; fallocate -l 1M small; fallocate -p -l 5G small; ! fallocate -l 65M large && ! fallocate -l 4097M large")
	j.requireSuccess()
}

// In a delegated cgroup, the kernel may act before the supervisor.
func TestSocketBuffersCountAsMemory(t *testing.T) {
	j := startScript(t, "umbra buffer", func(spec *ledgerpb.Spec) { spec.MemoryBytes = 32 << 20 })
	if exit := <-j.exits; !strings.Contains(exit.Failure, "its memory_bytes=33554432") || exit.Interrupted {
		t.Errorf("exit = %+v, stdout = %q, expected a failure that names the limit", exit, j.readLog(joblog.Stdout))
	}
}

func TestStopEndsDetachedProcesses(t *testing.T) {
	j := startScript(t, `setsid sh -c 'trap "" TERM HUP; while :; do echo x >> file; done' & sleep 600`)
	require.WaitUntil(t, "the job writes", func() bool { return j.readState("file") != "" })
	j.Stop()
	before := j.readState("file")
	time.Sleep(50 * time.Millisecond)
	if j.readState("file") != before || len(j.exits) > 0 {
		t.Error("a process survived Stop, or Stop was reported as an exit")
	}
}

func TestOutputsAreStagedOnceAndNeverReplaced(t *testing.T) {
	j := startScript(t, `echo 1 | umbra stage a/one; echo 1 | umbra stage a/one; umbra checkpoint
		for name in a/one a a/one/below ../escape /absolute ''; do if echo 2 | umbra stage "$name"; then exit 1; fi; done
		echo 2 | umbra stage 'two %?'; umbra checkpoint`)
	j.requireSuccess()
	if first, second := <-j.checkpoints, <-j.checkpoints; fmt.Sprint(first, second) != "[a/one] [two %?]" {
		t.Errorf("checkpoints covered %q and %q", first, second)
	}
	if content, _ := os.ReadFile(filepath.Join(j.ResultDirectory, driver.OutputDirectoryName, "a/one")); string(content) != "1\n" {
		t.Errorf("a/one = %q, expected its first content", content)
	}
}

func TestCooperatingJobIsConsistentOnlyWhileItWaits(t *testing.T) {
	for mode, expected := range map[string]string{"": "false false []", "explicit": "false false []", "automatic": "true true [later]"} {
		j := startScript(t, `until test -e proceed; do sleep 0.01; done; umbra checkpoint; echo | umbra stage later; echo x > staged; sleep 600`,
			func(spec *ledgerpb.Spec) { spec.Exec.Env[ledger.CheckpointModeVariable] = mode })
		j.pause()
		before := j.isConsistent()
		require.NoError(t, os.WriteFile(filepath.Join(j.StateDirectory, "proceed"), nil, 0o644))
		j.Resume()
		require.WaitUntil(t, "the job has staged an output", func() bool { return j.readState("staged") != "" })
		names := j.pause()
		if actual := fmt.Sprint(before, j.isConsistent(), names); actual != expected {
			t.Errorf("mode %q: consistency before and after a checkpoint, and outputs = %s, expected %s", mode, actual, expected)
		}
	}
}

func TestCallerThatGivesUpCannotSeparateOutputsFromState(t *testing.T) {
	j := startScript(t, `until test -e proceed; do sleep 0.01; done
		echo chosen > state; echo | umbra stage frame; timeout 2 umbra checkpoint || true; echo later > state; sleep 600`)
	j.checkpointDelay.Store(int64(2500 * time.Millisecond))
	require.NoError(t, os.WriteFile(filepath.Join(j.StateDirectory, "proceed"), nil, 0o644))
	if names, state := <-j.checkpoints, j.checkpointedState.Load(); len(names) != 1 || state != "chosen\n" {
		t.Errorf("checkpoint has outputs %q and state %q", names, state)
	}
}

func TestDeclaredOutputsAreStagedOnlyWithExitStatusZero(t *testing.T) {
	secretPath := filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.WriteFile(secretPath, nil, 0o644))
	for script, expected := range map[string][]string{
		"echo > file":                   {"tiles/1", "tiles/2", "file"},
		"echo > file; exit 1":           nil,
		"true":                          {"tiles/1", "tiles/2"},
		"rm -r tiles; echo > file":      {"file"},
		"ln -s " + secretPath + " file": {"tiles/1", "tiles/2"},
		"mkfifo file":                   {"tiles/1", "tiles/2"},
	} {
		j := startScript(t, "mkdir tiles; touch tiles/1 tiles/2; "+script, func(spec *ledgerpb.Spec) { spec.OutputPaths = []string{"tiles/", "file", "tiles/1"} })
		exit, err := j.awaitResult()
		if names := j.pause(); !slices.Equal(names, expected) || (exit == driver.Exit{} && err == nil) != (len(expected) == 3) {
			t.Errorf("%s: exit = %+v, error = %v, outputs = %q, expected %q", script, exit, err, names, expected)
		}
	}
}

func TestSignalledJobNeverDecidesTheOutcome(t *testing.T) {
	for handler, expected := range map[string]string{
		"echo saved > state; exit 0":                                       "saved\n",
		"echo saved > state; exit 1":                                       "saved\n",
		"echo saved > state; umbra checkpoint; echo later > state; exit 0": "saved\n",
		"-": "",
	} {
		j := startScript(t, "trap '"+handler+"' USR1; echo > started; while :; do sleep 0.01; done", func(spec *ledgerpb.Spec) {
			spec.CheckpointMode, spec.StopSignal = umbrav1.CheckpointMode_CHECKPOINT_MODE_AUTOMATIC, "SIGUSR1"
		})
		require.WaitUntil(t, "the job has started", func() bool { return j.readState("started") != "" })
		j.Instance.(driver.Cooperating).SendStopSignal()
		exit := <-j.exits
		if saved := j.checkpointedState.Load(); exit != (driver.Exit{Interrupted: true, IsPlanned: true}) || saved != expected || j.readState("state") != expected {
			t.Errorf("%s: exit = %+v, checkpointed state = %q, last state = %q, expected an interruption and %q", handler, exit, saved, j.readState("state"), expected)
		}
	}
}

func TestLegacyJobThatCallsAfterAnArbitraryResumeStartsAgain(t *testing.T) {
	spec := &ledgerpb.Spec{Exec: &umbrav1.ExecJob{Command: []string{"program"}}}
	job := driver.Job{Task: &ledgerpb.Task{Spec: spec}, StateDirectory: t.TempDir(), ResultDirectory: t.TempDir()}
	require.NoError(t, os.WriteFile(filepath.Join(job.StateDirectory, "step"), nil, 0o644))
	// The second instance finds the marker that the call of the first has left.
	for _, expected := range []bool{true, false} {
		points, err := loadConsistentPoints(job)
		require.NoError(t, err)
		points.applyShare = func(float64, bool) {}
		if points.recordPause(false); points.wasConsistent.Load() != expected {
			t.Errorf("wasConsistent = %t before the call, expected %t", !expected, expected)
		}
		if mustRestart, err := points.beginRequest(); err != nil || mustRestart != expected || !points.isExplicit {
			t.Errorf("mustRestart = %t, isExplicit = %t, error = %v, expected %t and true", mustRestart, points.isExplicit, err, expected)
		}
		points.endRequest()
		if points.recordPause(false); points.wasConsistent.Load() {
			t.Error("wasConsistent = true after the call, expected false")
		}
	}
}

func TestLogsKeepOnlyTheirEnd(t *testing.T) {
	j := startScript(t, "head -c 20971520 /dev/zero; echo end")
	j.requireSuccess()
	directory := filepath.Join(j.ResultDirectory, driver.LogDirectoryName)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	last, _ := os.ReadFile(filepath.Join(directory, "stdout.3.20971520"))
	if len(entries) != joblog.MaxStreamBytes>>20+1 || string(last) != "end\n" {
		t.Errorf("stdout and the empty stderr have %d segments, and the last is %q", len(entries), last)
	}
}
