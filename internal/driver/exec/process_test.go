package exec

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	osexec "os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/driver/gvisor"
	"github.com/kobalt-orbital/umbra/internal/driver/joblog"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// engineDirectory is created and removed by TestMain.
var engineDirectory string

var getEngineDriver = sync.OnceValues(func() (*Driver, error) {
	d, err := New(Config{EngineDirectory: engineDirectory})
	if err == nil {
		err = d.engineErr
	}
	return d, err
})

func startProcessScript(t testing.TB, script string, options ...func(*ledgerpb.Spec)) *testJob {
	t.Helper()
	spec := newLedgerSpec(script, options...)
	spec.CheckpointMode = umbrav1.CheckpointMode_CHECKPOINT_MODE_PROCESS
	j := newTestJob(t, &ledgerpb.Task{Spec: spec, Epoch: 3})
	j.startWithEngine()
	return j
}

func (j *testJob) startWithEngine() {
	j.t.Helper()
	d, err := getEngineDriver()
	sandboxtest.SkipIfUnavailable(j.t, err)
	j.start(d)
}

// copyPaused returns an unstarted job of the next epoch, with copies of the directories that a checkpoint holds.
func (j *testJob) copyPaused() *testJob {
	j.t.Helper()
	next := newTestJob(j.t, &ledgerpb.Task{Spec: j.Task.Spec, Epoch: j.Task.Epoch + 1})
	require.NoError(j.t, osexec.Command("cp", "-a", j.StateDirectory+"/.", next.StateDirectory).Run())
	require.NoError(j.t, osexec.Command("cp", "-a", j.ResultDirectory+"/.", next.ResultDirectory).Run())
	return next
}

// saveAndStop returns an unstarted job that continues from an image of j.
func (j *testJob) saveAndStop() *testJob {
	j.t.Helper()
	j.pause()
	if image, failure := j.describeImage(); !j.isConsistent() || image.GetEngineId() == 0 {
		j.t.Fatalf("image = %v, failure = %q, stderr = %q", image, failure, j.readLog(joblog.Stderr))
	}
	defer j.Stop()
	return j.copyPaused()
}

func (j *testJob) describeImage() (*ledgerpb.Image, string) {
	return j.Instance.(driver.Imaging).DescribeImage()
}

func (j *testJob) waitForOutput(text string) {
	j.t.Helper()
	require.WaitUntil(j.t, "the job prints "+text, func() bool { return strings.Contains(j.readLog(joblog.Stdout), text) || len(j.exits) > 0 })
	if !strings.Contains(j.readLog(joblog.Stdout), text) {
		j.t.Fatalf("exit = %+v, stderr = %q", <-j.exits, j.readLog(joblog.Stderr))
	}
}

func (j *testJob) createFile(name string) {
	require.NoError(j.t, os.WriteFile(filepath.Join(j.StateDirectory, ledger.ProcessFilesDirectory, name), nil, 0o644))
}

func (j *testJob) requireRestoreFailure(text string) {
	j.t.Helper()
	exit := <-j.exits
	fault := exit.EngineFault
	if !exit.Interrupted || !strings.Contains(fault.GetReason(), text) || !fault.IsRestoreFailure {
		j.t.Fatalf("exit = %+v, stderr = %q; expected a restore failure with %q", exit, j.readLog(joblog.Stderr), text)
	}
}

const awaitFileScript = "; echo waiting; until [ -e go ]; do sleep 0.01; done; "

func TestEngineShowsTheSameEnvironment(t *testing.T) {
	t.Parallel()
	const script = `echo $GREETING $(umbra epoch) $PWD $(cat $UMBRA_INPUT_DIR/input) $(id) $(hostname) $(ls -A /tmp /umbra/state) $(cat)
		echo a > a; ln a b; echo b >> a; cat b; stat -c '%U %a %h' b; mkfifo fifo; echo piped > fifo & cat fifo
		for path in /file /usr/file /etc/passwd $UMBRA_INPUT_DIR/input /umbra/bin/umbra; do touch $path 2>/dev/null && echo wrote $path; done
		sh -c 'kill $$' || echo $?; echo problem > /dev/stderr; exit 7`
	native, emulated := startScript(t, script), startProcessScript(t, script)
	describe := func(j *testJob) string {
		return fmt.Sprint(<-j.exits, j.readLog(joblog.Stdout), j.readLog(joblog.Stderr))
	}
	if actual, expected := describe(emulated), describe(native); actual != expected || !strings.Contains(actual, "piped") {
		t.Errorf("with the engine:\n%s\nwithout:\n%s", actual, expected)
	}
}

func TestEngineReportsACommandThatCannotStart(t *testing.T) {
	t.Parallel()
	j := startProcessScript(t, "", func(spec *ledgerpb.Spec) { spec.Exec.Command = []string{"no-such-program"} })
	if exit := <-j.exits; exit.Code != 127 || exit.Interrupted || !strings.Contains(exit.Failure, "no-such-program") {
		t.Errorf("exit = %+v, expected code 127 and the program's name", exit)
	}
}

func TestRestoredJobKeepsItsMemoryDescriptorsAndTemporaryFiles(t *testing.T) {
	t.Parallel()
	first := startProcessScript(t, `epoch=$(umbra epoch); secret=$$.$(date +%N); echo $secret > /tmp/secret; exec 3> log 4< /tmp/secret; rm /tmp/secret; echo before >&3`+
		awaitFileScript+`read saved <&4; [ $saved = $secret ]; echo after >&3; echo $(cat log) $epoch $(umbra epoch)`,
		func(spec *ledgerpb.Spec) { spec.OutputPaths = []string{"log"} })
	first.waitForOutput("waiting")
	second := first.saveAndStop()
	second.startWithEngine()
	require.WaitUntil(t, "the engine runs", second.Instance.(*instance).sandbox.IsEngineRunning)
	third := second.saveAndStop()
	third.createFile("go")

	third.startWithEngine()

	third.requireSuccess()
	if actual, outputs := third.readLog(joblog.Stdout), third.pause(); actual != "before after 3 5\n" || !slices.Equal(outputs, []string{"log"}) {
		t.Errorf("stdout = %q, outputs = %q", actual, outputs)
	}
}

func TestRequestsContinueAfterARestore(t *testing.T) {
	t.Parallel()
	first := startProcessScript(t, `(head -c 300000 /dev/zero; until [ -e go ]; do sleep 0.01; done; echo end) | umbra stage long
		umbra checkpoint; echo answered in $(umbra epoch)`)
	require.WaitUntil(t, "a part of the output is sent", func() bool {
		info, err := os.Stat(filepath.Join(first.StateDirectory, mailboxDirectoryName, "1.partial"))
		return err == nil && info.Size() > 200_000
	})
	second := first.saveAndStop()
	second.createFile("go")
	copies := make(chan *testJob, 1)
	second.onCheckpoint = func() { copies <- second.copyPaused() }
	second.startWithEngine()
	second.requireSuccess()
	third := <-copies
	third.startWithEngine()
	third.requireSuccess()

	info, err := os.Stat(filepath.Join(third.ResultDirectory, driver.OutputDirectoryName, "long"))
	require.NoError(t, err)
	actual := fmt.Sprintf("%d %q %q %q", info.Size(), <-second.checkpoints, <-third.checkpoints, third.readLog(joblog.Stdout))
	if expected := `300004 ["long"] [] "answered in 5\n"`; actual != expected {
		t.Errorf("size, outputs of each instance, stdout = %s, expected %s", actual, expected)
	}
}

func TestEngineStopsItsJobWhilePausedOrSuspended(t *testing.T) {
	t.Parallel()
	j := startProcessScript(t, `while :; do echo >> file; done`)
	requireProgress := func() {
		before := j.readState("files/file")
		require.WaitUntil(t, "the job runs", func() bool { return len(j.readState("files/file")) > len(before) })
	}
	requireNoProgress := func() {
		before := j.readState("files/file")
		time.Sleep(300 * time.Millisecond)
		if after := j.readState("files/file"); after != before {
			t.Fatalf("the stopped job wrote %d bytes", len(after)-len(before))
		}
	}
	requireProgress()
	j.pause()
	requireNoProgress()
	j.SetPowerShare(0)
	j.Resume()
	requireNoProgress()
	j.SetPowerShare(0.2)
	requireProgress()
}

func TestEngineEnforcesLimits(t *testing.T) {
	t.Parallel()
	for script, expected := range map[string]string{
		"umbra allocate": "memory_bytes",
		"head -c 90M /dev/zero > /tmp/a; head -c 90M /dev/zero > /dev/shm/b; sleep 60": "memory_bytes",
		"head -c 70M /dev/zero > file; sleep 60":                                       "state_bytes",
		"exec 3> file; rm file; head -c 70M /dev/zero >&3; sleep 60":                   "state_bytes",
	} {
		j := startProcessScript(t, script, func(spec *ledgerpb.Spec) { spec.MemoryBytes = 100 << 20 })
		if exit := <-j.exits; exit.Interrupted || !strings.Contains(exit.Failure, expected) {
			t.Errorf("%s: exit = %+v, expected a failure over %s", script, exit, expected)
		}
	}
}

// holdRemovedFileScript prevents a save, since a copy of its file would exceed the job's state.
const holdRemovedFileScript = "exec 3> scratch; rm scratch; head -c 40M /dev/zero >&3"

func TestFailedSaveLeavesNoStateAndCommitsNothing(t *testing.T) {
	t.Parallel()
	j := startProcessScript(t, holdRemovedFileScript+"; echo | umbra stage early; umbra checkpoint || :"+awaitFileScript+"exec 3>&-; umbra checkpoint")
	j.allowsInconsistentCalls.Store(true)
	j.waitForOutput("waiting")
	if _, failure := j.describeImage(); j.isConsistent() || !strings.Contains(failure, "scratch") || len(<-j.checkpoints) > 0 {
		t.Errorf("isConsistent = %t, failure = %q; expected no state, no outputs, and the file's name", j.isConsistent(), failure)
	}
	if stdout := j.readLog(joblog.Stdout); !strings.Contains(stdout, "nothing was committed") {
		t.Errorf("stdout = %q, expected the call to fail", stdout)
	}

	j.allowsInconsistentCalls.Store(false)
	j.createFile("go")

	j.requireSuccess()
	if names := <-j.checkpoints; !slices.Equal(names, []string{"early"}) {
		t.Errorf("the next call committed %q", names)
	}
}

func TestUnusableImageIsReportedAndNeverRun(t *testing.T) {
	t.Parallel()
	first := startProcessScript(t, "echo started >> starts"+awaitFileScript)
	first.waitForOutput("waiting")
	first.pause()
	changeManifest := func(change func(*imageManifest)) func(string) error {
		return func(directory string) error {
			manifest := require.Value(readManifest(filepath.Dir(directory)))
			change(&manifest)
			return os.WriteFile(filepath.Join(directory, manifestFileName), require.Value(json.Marshal(manifest)), 0o600)
		}
	}
	for expected, damage := range map[string]func(directory string) error{
		"libc": changeManifest(func(m *imageManifest) {
			for path := range m.SystemFiles {
				if strings.Contains(path, "/libc.") {
					m.SystemFiles[path]++
				}
			}
		}),
		"saved by":         changeManifest(func(m *imageManifest) { m.EngineVersion = "other" }),
		"version of Umbra": changeManifest(func(m *imageManifest) { m.Executable++ }),
		"read segment":     func(directory string) error { return os.Remove(filepath.Join(directory, pagesDirectoryName, "1")) },
		"the engine failed": func(directory string) error {
			return os.Truncate(filepath.Join(directory, gvisor.KernelFileName), 5000)
		},
	} {
		j := first.copyPaused()
		require.NoError(t, damage(filepath.Join(j.StateDirectory, driver.ImageDirectoryName)))
		j.startWithEngine()
		j.requireRestoreFailure(expected)
		if starts := j.readState("files/starts"); starts != "started\n" {
			t.Errorf("%s: the command ran again on the image's files: %q", expected, starts)
		}
	}
}

func TestSuspensionStopsALaunchOfTheEngine(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{5 * time.Millisecond, 20 * time.Millisecond, 60 * time.Millisecond} {
		j := startProcessScript(t, "echo up; sleep 1000")
		time.Sleep(delay)
		j.SetPowerShare(0)
		var stopped, later driver.Usage
		require.WaitUntil(t, "the stop is measured", func() bool {
			stopped, _ = j.Instance.(driver.Metered).GetUsage()
			return stopped.Age > 0 && !stopped.PrecedesGrant
		})
		j.pause()
		if image, _ := j.describeImage(); delay == 5*time.Millisecond && image != nil && j.readLog(joblog.Stdout) != "" {
			t.Errorf("the launch ended during a suspension that began after %v", delay)
		}
		j.Resume()
		require.WaitUntil(t, "a later measurement", func() bool {
			later, _ = j.Instance.(driver.Metered).GetUsage()
			return later.Age > stopped.Age+time.Second
		})
		if later.CPUTime != stopped.CPUTime {
			t.Errorf("CPU time grew from %v to %v during a suspension that began after %v", stopped.CPUTime, later.CPUTime, delay)
		}
		j.SetPowerShare(1)
		j.waitForOutput("up")
		j.saveAndStop()
	}
}

// hasStoppedDescendant reports whether a signal has stopped a descendant of this process.
func hasStoppedDescendant() bool {
	parentIDs, stoppedIDs := map[string]string{}, []string{}
	for _, path := range require.Value(filepath.Glob("/proc/[0-9]*/stat")) {
		stat, _ := os.ReadFile(path) // The process may have exited.
		id, fields := filepath.Base(filepath.Dir(path)), strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
		if len(fields) > 1 {
			parentIDs[id] = fields[1]
		}
		if len(fields) > 1 && fields[0] == "T" {
			stoppedIDs = append(stoppedIDs, id)
		}
	}
	return slices.ContainsFunc(stoppedIDs, func(id string) bool {
		for id != "" && id != fmt.Sprint(os.Getpid()) {
			id = parentIDs[id]
		}
		return id != ""
	})
}

func TestKernelOfASuspendedJobIsStoppedExceptForASave(t *testing.T) {
	j := startProcessScript(t, "echo up; until [ -e go ]; do sleep 0.01; done; echo done")
	j.waitForOutput("up")
	j.SetPowerShare(0)
	for range 2 {
		require.WaitUntil(t, "the kernel is stopped", hasStoppedDescendant)
		if j.pause(); !j.isConsistent() {
			t.Fatal("the suspended job was not saved")
		}
		j.Resume()
	}
	j.createFile("go")
	j.SetPowerShare(1)
	j.requireSuccess()
}

func TestJobThatGotProcessModeByDefaultKeepsTheEngine(t *testing.T) {
	t.Parallel()
	j := startProcessScript(t, "umbra allocate", func(spec *ledgerpb.Spec) { spec.IsModeDefault, spec.MemoryBytes = true, 100<<20 })
	if exit := <-j.exits; exit.EngineFault != nil || !strings.Contains(exit.Failure, "memory_bytes") {
		t.Errorf("exit = %+v, expected the job's own failure", exit)
	}
}

// An earlier release saved a call without an image if it had to, and took jobs out of the engine.
func TestJobStartsFromTheFilesThatAnEarlierReleaseSavedAtACall(t *testing.T) {
	t.Parallel()
	first := startProcessScript(t, "cat state 2>/dev/null && exit; echo saved > state"+awaitFileScript)
	first.waitForOutput("waiting")
	first.pause()
	withoutImage, atCall, betweenCalls := first.copyPaused(), first.copyPaused(), first.copyPaused()
	require.NoError(t, os.RemoveAll(filepath.Join(withoutImage.StateDirectory, driver.ImageDirectoryName)))
	require.NoError(t, os.WriteFile(filepath.Join(atCall.StateDirectory, driver.ImageDirectoryName, manifestFileName), []byte(`{"is_optional":true}`), 0o600))
	atCall.Task.EngineFault = &ledgerpb.EngineFault{Reason: "too slow", LeavesEngine: true}
	betweenCalls.Task.EngineFault = atCall.Task.EngineFault

	withoutImage.startWithEngine()
	atCall.startWithEngine()
	_, err := require.Value(getEngineDriver()).Start(t.Context(), betweenCalls.Job)

	require.NoError(t, withoutImage.checkLastLine("saved"))
	atCall.requireSuccess()
	if stdout, stderr := atCall.readLog(joblog.Stdout), atCall.readLog(joblog.Stderr); stdout != "saved\n" || stderr != "umbra: too slow\n" || err == nil {
		t.Errorf("stdout = %q, stderr = %q; error of a start from files between calls = %v", stdout, stderr, err)
	}
}

func TestAgentKeepsTheBinariesOfItsLastVersions(t *testing.T) {
	e := &engine{Engine: &ledgerpb.Engine{}, executableDirectory: t.TempDir()}
	var earlier []uint64
	var list []byte
	for index := range keptExecutableCount + 1 {
		path := filepath.Join(e.executableDirectory, "new")
		require.NoError(t, os.WriteFile(path, []byte{byte(index)}, 0o755))
		digest := computeShortDigest([]byte{byte(index)})
		require.NoError(t, os.Rename(path, e.getExecutablePath(digest)))
		earlier, list = append(earlier, digest), fmt.Appendf(list, "%x\n", digest)
	}
	require.NoError(t, os.WriteFile(filepath.Join(e.executableDirectory, "executables"), list, 0o600))
	require.NoError(t, os.WriteFile(e.getExecutablePath(earlier[0]), []byte("overwritten"), 0o755))

	require.NoError(t, e.keepExecutable())

	expected := append([]uint64{require.Value(getFileDigest(require.Value(os.Executable())))}, earlier[1:keptExecutableCount]...)
	if files := require.Value(filepath.Glob(e.executableDirectory + "/umbra-*")); !slices.Equal(e.Executables, expected) || len(files) != len(expected) {
		t.Errorf("executables = %x in %d files, expected %x", e.Executables, len(files), expected)
	}
}

// The root has no dynamic loader at the host's path, and its /usr/bin is not the host's.
func TestJobRunsInItsOwnRootInBothModes(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	require.NoError(t, osexec.Command("sh", "-ec", `cd $0; chmod 755 .; mkdir -p etc usr/bin usr/lib umbra/state
		cp /bin/sh usr/bin; cp $(ldd /bin/sh | grep -o '/[^ ]*') usr/lib; cp usr/lib/ld-* usr/bin/loader
		ln -s /usr/bin bin; ln -s /etc/shadow etc/link; echo own > etc/file; echo replaced > etc/passwd; touch umbra/state/hidden`, root).Run())
	spec := newLedgerSpec(`read own < /etc/file; read user < /etc/passwd; echo $A $B $C $own ${user%%:*} /bin/* /umbra/state/*
		[ ! -e /etc/link ]; ! (: > /usr/file); echo waiting; until [ -e go ]; do :; done`)
	spec.Exec.Command = append([]string{"loader", "--library-path", "/usr/lib", "/bin/sh"}, spec.Exec.Command[1:]...)
	spec.Exec.Env, spec.Exec.Secrets = map[string]string{"B": "env", "C": "env"}, map[string]string{"C": "secret"}
	for _, mode := range []umbrav1.CheckpointMode{umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT, umbrav1.CheckpointMode_CHECKPOINT_MODE_PROCESS} {
		spec.CheckpointMode = mode
		j := newTestJob(t, &ledgerpb.Task{Spec: spec, Epoch: 3})
		j.Image = &driver.Image{RootDirectory: root, Environment: []string{"A=image", "B=image"}}
		j.startWithEngine()
		j.waitForOutput("waiting")
		if actual, expected := j.readLog(joblog.Stdout), "image env secret own job /bin/loader /bin/sh /umbra/state/*\nwaiting\n"; actual != expected {
			t.Errorf("%s: stdout = %q, expected %q", mode, actual, expected)
		}
		if !ledger.HasProcessLayout(spec) {
			j.Stop()
			continue
		}
		restored := j.saveAndStop()
		restored.Image = &driver.Image{RootDirectory: root + "-moved"}
		require.NoError(t, os.Rename(root, restored.Image.RootDirectory))
		restored.createFile("go")
		restored.startWithEngine()
		restored.requireSuccess()
	}
}

func TestLargeMemoryIsStoredBeforeThePause(t *testing.T) {
	t.Parallel()
	first := startProcessScript(t, "head -c 140M /dev/urandom > /tmp/data; before=$(cksum < /tmp/data)"+awaitFileScript+`[ "$before" = "$(cksum < /tmp/data)" ]`)
	first.waitForOutput("waiting")
	measurePages := func() (byteCount int64) {
		for _, path := range require.Value(filepath.Glob(filepath.Join(first.StateDirectory, driver.ImageDirectoryName, pagesDirectoryName, "*"))) {
			byteCount += require.Value(os.Stat(path)).Size()
		}
		return byteCount
	}

	first.Instance.(driver.Imaging).PrepareImage()

	preparedBytes := measurePages()
	second := first.saveAndStop()
	if savedBytes := measurePages(); preparedBytes < 140<<20 || savedBytes > preparedBytes+10<<20 {
		t.Errorf("%d bytes were stored before the pause, and %d after it", preparedBytes, savedBytes)
	}
	second.createFile("go")
	second.startWithEngine()
	second.requireSuccess()
}

func TestStartIgnoresWhatWasPreparedFromAnEarlierImage(t *testing.T) {
	t.Parallel()
	j := startProcessScript(t, `value=first; echo ready; until [ -e changed ]; do sleep 0.01; done
value=second; echo changed; until [ -e moved ]; do sleep 0.01; done; echo value=$value`)
	j.waitForOutput("ready")
	j.pause()
	precopy := j.copyPaused()
	require.Value(getEngineDriver()).PrepareStart(precopy.Job)
	require.Value(os.Stat(filepath.Join(precopy.ScratchDirectory, restoreDirectoryName, gvisor.PageFileName)))
	j.createFile("changed")
	j.Resume()
	j.waitForOutput("changed")

	next := j.saveAndStop()
	next.ScratchDirectory = precopy.ScratchDirectory
	next.startWithEngine()
	next.createFile("moved")

	next.waitForOutput("value=second")
}
