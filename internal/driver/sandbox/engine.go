package sandbox

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/cpulimit"
	"github.com/kobalt-orbital/umbra/internal/driver/gvisor"
	"github.com/kobalt-orbital/umbra/internal/driver/initprocess"
)

const (
	// The engine takes this much beyond Spec.MemoryBytes: guestMarginBytes of the
	// job's memory for process 1, and engineMarginBytes for its kernel.
	guestMarginBytes  = 32 << 20
	engineMarginBytes = 192 << 20
	// engineHelperBytes is for the engine's other processes, and for the host kernel's memory on its behalf.
	engineHelperBytes = 64 << 20
	// imageMemoryFactor scales the cgroup's limit while the engine encodes or decodes its kernel's objects, and the job does not run.
	imageMemoryFactor = 8
	// engineCallTimeout bounds the time for which an engine that does not answer can run a job that should be stopped.
	engineCallTimeout = 30 * time.Second
	saveTimeout       = 15 * time.Minute
	// engineDirectoryBytes bounds the engine's configuration and logs.
	engineDirectoryBytes = 32 << 20
	maxExitFileBytes     = 4 << 10
)

// engine is the supervisor's view of the gVisor instance that runs the job.
//
// It also stops the job. The freezer cannot, because the engine traces its own threads as it creates them.
type engine struct {
	*namespaces
	// kernelID is set before memoryFiles.
	launcherID, kernelID int
	// isRunning is set once the launcher has exited.
	isRunning bool
	isPaused  bool
	// stoppedIDs are the processes that SIGSTOP holds: those of an unfinished launch, or the kernel of a suspended job.
	stoppedIDs []int
	// isImageAwaited is set while a job with power is held or being paused. Its launch then ends first, so that it can be saved.
	isImageAwaited bool
	// isSuspended is set while the job has no power, and no pause may save it.
	isSuspended bool
	// isStopRequested is set from freeze to thaw.
	isStopRequested  bool
	failure          error
	cgroupLimitBytes int64
	// launchTime is how long the launcher had run, outside stops, at the monotonic time checkedAt.
	launchTime, checkedAt time.Duration
	// memoryFiles is the paths in /proc of the job's memory, once the job runs.
	memoryFiles atomic.Pointer[[]string]
	// pausedKernelBytes is the kernel's memory at the start of the present pause, or 0. Only a save adds to that.
	pausedKernelBytes atomic.Int64
}

// prepareEngineLaunch returns the command that starts the engine. It must run inside the job's namespaces.
func prepareEngineLaunch(config setup) ([]string, error) {
	guestCommand, err := buildGuestCommand(config.Spec)
	if err != nil {
		return nil, err
	}
	// The engine holds two descriptors for each open file of the host, besides those of its cache. Its own limit is the hard one.
	descriptorLimit := computeResourceLimits(config.Spec)[unix.RLIMIT_NOFILE]
	descriptorLimit.Cur = min(descriptorLimit.Cur, descriptorLimit.Max/16*7)
	command, err := gvisor.Container{
		Command: guestCommand, Environment: buildGuestEnvironment(config.Spec),
		WorkingDirectory: WorkingDirectory, WritableDirectories: []string{WorkingDirectory, mailboxDirectory},
		ScratchBytes: computeScratchCapacity(config.Spec), MaxThreadCount: MaxProcessCount, IsRestored: config.Engine.ImageDirectory != "",
		DescriptorLimit: descriptorLimit,
	}.PrepareLaunch()
	return command, errors.Join(err, os.Chown(gvisor.Directory, config.OwnerID, config.OwnerID))
}

func (e *engine) beginLaunch(ctx context.Context, launcherID int, extents []Extent) {
	e.launcherID = launcherID
	if len(extents) > 0 {
		go e.prefaultMemory(ctx, extents)
	}
}

// updateEngine precedes each stop and each continuation of a job with an engine.
func (j *job) updateEngine(hasPower, isHeldOrPaused bool) *Exit {
	isPauseReported := j.directive.PauseNumber != 0 && j.directive.PauseNumber == j.reportedPauseNumber
	j.engine.isImageAwaited = hasPower && isHeldOrPaused && !isPauseReported
	j.engine.isSuspended = !hasPower && j.directive.PauseNumber == 0
	limitBytes := j.setup.computeKernelMemoryLimit(!j.engine.isRunning || j.directive.PauseNumber != 0)
	// Version 1 refuses a limit below the present usage, so the next call tries again.
	if j.group != nil && limitBytes != j.engine.cgroupLimitBytes && j.group.SetMemoryLimit(limitBytes) == nil {
		j.engine.cgroupLimitBytes = limitBytes
	}
	return j.engine.checkRestoreTime(j.setup.Engine.RestoreTimeout)
}

// getLaunchCheckDelay returns when checkRestoreTime is due. e may be nil.
func (e *engine) getLaunchCheckDelay() time.Duration {
	if e == nil || e.isRunning {
		return noTimeout
	}
	return throttlePeriod
}

// checkRestoreTime returns the exit of a restore that has run for longer than timeout, or nil.
func (e *engine) checkRestoreTime(timeout time.Duration) *Exit {
	now := readMonotonicClock()
	if e.launcherID != 0 && !e.isRunning && len(e.stoppedIDs) == 0 {
		e.launchTime += now - e.checkedAt
	}
	e.checkedAt = now
	if timeout <= 0 || e.launchTime <= timeout {
		return nil
	}
	return &Exit{Code: killedCode, Failure: fmt.Sprint("the engine did not restore the job within ", timeout), IsEngineFault: true, IsLaunchFault: true}
}

// readInnerKernelID returns 0 before the engine's kernel exists.
func (e *engine) readInnerKernelID() (innerID int) {
	e.runInside(func() { innerID = gvisor.ReadProcessID() })
	return innerID
}

// recordExit returns the exit of the job if that of child has ended it.
func (e *engine) recordExit(child childExit) *Exit {
	innerKernelID, isLauncher, status := e.readInnerKernelID(), child.innerID == initprocess.CommandID, child.status
	if !isLauncher && child.innerID != innerKernelID {
		return nil
	}
	if isLauncher && status == 0 {
		e.isRunning, e.kernelID = true, e.tree.findProcess(innerKernelID)
		e.memoryFiles.Store(new(listMemoryFiles(getProcDirectory(e.kernelID) + "/fd/")))
		e.continueProcesses()
		for _, name := range []string{gvisor.KernelFileName, gvisor.PageMetadataFileName, gvisor.PageFileName} {
			e.runInside(func() { os.Remove(gvisor.ImagePath + "/" + name) })
		}
		return nil
	}
	if exit := e.readGuestExit(); exit != nil {
		return exit
	}
	if !isLauncher && status.ExitStatus() == unrecordedSuccessStatus {
		return &Exit{}
	}
	description := fmt.Sprint("exit status ", status.ExitStatus())
	if status.Signaled() {
		description = status.Signal().String()
	}
	e.runInside(func() { description = cmp.Or(gvisor.ReadError(), description) })
	return &Exit{Code: killedCode, Failure: "the engine failed: " + description, IsEngineFault: true, IsLaunchFault: isLauncher}
}

// readGuestExit returns what process 1 of the engine has recorded, or nil.
func (e *engine) readGuestExit() *Exit {
	file, err := os.OpenFile(getRootPath(e.tree.initID)+mailboxDirectory+"/"+ExitFileName, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil
	}
	defer file.Close()
	content := make([]byte, maxExitFileBytes)
	count, _ := file.Read(content) // Nothing is no valid record.
	var record guestExit
	if json.Unmarshal(content[:count], &record) != nil {
		return nil
	}
	return &Exit{Code: record.Code, Failure: record.Failure}
}

func (e *engine) freeze() error {
	e.isStopRequested = true
	if e.isImageAwaited || e.isRunning && !e.isSuspended {
		e.continueProcesses()
	} else if e.launcherID != 0 && !e.isRunning {
		e.stopLaunch()
	}
	e.setPaused(true)
	// The timers of a paused kernel take a twentieth of a core.
	if e.isPaused && e.isSuspended && len(e.stoppedIDs) == 0 && e.kernelID != 0 {
		e.stopProcess(e.kernelID)
	}
	return nil
}

func (e *engine) thaw() {
	e.isStopRequested = false
	e.continueProcesses()
	e.setPaused(false)
}

func (e *engine) getStatus() (isRequested, isQuiescent bool) {
	// A process acts on SIGSTOP only when it leaves the kernel.
	return e.isStopRequested, e.isPaused || len(e.stoppedIDs) > 0 && !slices.ContainsFunc(e.stoppedIDs, hasRunningThread)
}

// stopLaunch stops the launcher and its children, since an engine takes no call while it starts, and a restore takes seconds.
// A signal would break the processes that the engine traces, so the launch continues while one of those runs.
func (e *engine) stopLaunch() {
	for _, p := range e.tree.listProcesses() {
		switch {
		case slices.Contains(e.stoppedIDs, p.id):
		case p.id == e.launcherID || p.parentID == e.launcherID:
			e.stopProcess(p.id)
		case hasRunningThread(p.id):
			e.continueProcesses()
			return
		}
	}
}

func (e *engine) stopProcess(id int) {
	_ = unix.Kill(id, unix.SIGSTOP) // fails only if it has exited
	e.stoppedIDs = append(e.stoppedIDs, id)
}

func (e *engine) continueProcesses() {
	for _, id := range e.stoppedIDs {
		_ = unix.Kill(id, unix.SIGCONT) // fails only if it has exited
	}
	e.stoppedIDs = nil
}

// setPaused does nothing while the engine starts or exits. The supervisor repeats the call.
func (e *engine) setPaused(isPaused bool) {
	if e.isRunning && e.failure == nil && e.isPaused != isPaused {
		ctx, cancel := context.WithTimeout(context.Background(), engineCallTimeout)
		defer cancel()
		control := gvisor.Control(getRootPath(e.tree.initID) + gvisor.SocketPath)
		if isPaused {
			e.failure = control.Pause(ctx)
		} else {
			e.failure = control.Resume(ctx)
		}
		e.isPaused = isPaused && e.failure == nil
		e.pausedKernelBytes.Store(0)
		if e.isPaused {
			e.pausedKernelBytes.Store(e.measureKernelMemory())
		}
	}
	if e.failure != nil {
		for _, p := range e.tree.listProcesses() {
			_ = unix.Kill(p.id, unix.SIGKILL) // The kernel's exit then tells whether the job had ended.
		}
	}
}

// listMemoryFiles takes the directory of the descriptors of the engine's kernel.
func listMemoryFiles(directory string) (paths []string) {
	for _, descriptor := range listNumbers(directory) {
		if target, _ := os.Readlink(directory + strconv.Itoa(descriptor)); target == gvisor.MemoryFileLink {
			paths = append(paths, directory+strconv.Itoa(descriptor))
		}
	}
	return paths
}

// measureMemory returns the job's pages, its page tables, and what its kernel objects take beyond
// engineMarginBytes. totalBytes includes process 1, and chargedBytes allows guestMarginBytes for it.
func (e *engine) measureMemory() (totalBytes, chargedBytes int64) {
	paths := e.memoryFiles.Load()
	if paths == nil {
		return 0, 0
	}
	var pageBytes, tableBytes int64
	for _, path := range *paths {
		var status unix.Stat_t
		_ = unix.Stat(path, &status) // A failure leaves zeros.
		pageBytes += status.Blocks * sectorBytes
	}
	for _, p := range e.tree.listProcesses() {
		tableBytes += sumFields(getProcDirectory(p.id)+"/status", "VmPTE") << 10
	}
	kernelBytes := e.measureKernelMemory()
	kernelBytes = min(kernelBytes, cmp.Or(e.pausedKernelBytes.Load(), kernelBytes))
	totalBytes = pageBytes + max(0, kernelBytes+tableBytes-engineMarginBytes)
	return totalBytes, totalBytes - guestMarginBytes
}

func (e *engine) measureKernelMemory() int64 {
	return sumFields(getProcDirectory(e.kernelID)+"/status", "RssAnon", "VmSwap") << 10
}

// SaveImage has the engine of a paused sandbox write the files of an image. See [gvisor.Control.Save].
// A save cannot be cancelled, since the engine would go on writing. It kills an engine that takes longer than saveTimeout.
func (s *Sandbox) SaveImage(ctx context.Context, kernel, pageMetadata, pages *os.File) error {
	defer time.AfterFunc(saveTimeout, s.Kill).Stop()
	// The engine waits for the reader of pages, which thereby holds both to one limit.
	defer cpulimit.Process.AddClock(s.newKernelClock())()
	return gvisor.Control(getRootPath(s.initID)+gvisor.SocketPath).Save(context.WithoutCancel(ctx), WorkingDirectory, kernel, pageMetadata, pages)
}

// IsEngineRunning reports whether the engine has started its job, and has not exited. Outside a pause it may be a second late.
func (s *Sandbox) IsEngineRunning() bool {
	_, hasEnded := s.GetUsage()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !hasEnded && s.isEngineLaunched
}

// newKernelClock returns a function that reads the CPU time of the engine's kernel, or 0 once that has exited.
func (s *Sandbox) newKernelClock() func() time.Duration {
	path := s.locateKernel() + "/stat"
	return func() time.Duration {
		kernel, _ := parseProcess(0, readText(path))
		return kernel.ownTime
	}
}

func (s *Sandbox) locateKernelDescriptors() string { return s.locateKernel() + "/fd/" }

// locateKernel returns the directory of the engine's kernel in the sandbox's /proc.
func (s *Sandbox) locateKernel() string {
	kernelID := parseInteger(readText(getRootPath(s.initID) + gvisor.ProcessIDPath))
	return getRootPath(s.initID) + getProcDirectory(int(kernelID))
}

// ListSystemFiles returns the files of the host's system directories that the job has open or mapped,
// after SaveImage. It maps the host's path of each to a path of the very inode, which may have been replaced since.
func (s *Sandbox) ListSystemFiles() (map[string]string, error) {
	directory := s.locateKernelDescriptors()
	descriptors, err := os.ReadDir(directory)
	entries, listErr := listRootEntries(s.spec)
	files := map[string]string{}
	for _, descriptor := range descriptors {
		link := directory + descriptor.Name()
		if info, err := os.Stat(link); err != nil || !info.Mode().IsRegular() {
			continue
		}
		path := resolveEnginePath(link)
		for target, entry := range entries {
			if entry.isSystem && strings.HasPrefix(path+"/", target+"/") {
				files[entry.source+path[len(target):]] = link
			}
		}
	}
	return files, errors.Join(err, listErr)
}

// resolveEnginePath returns the path at which the job opened the file of one of the engine's descriptors.
func resolveEnginePath(link string) string {
	target, _ := os.Readlink(link)
	return strings.TrimSuffix(strings.TrimPrefix(target, gvisor.RootPrefix), " (deleted)")
}
