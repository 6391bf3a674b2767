// Package driver defines how an agent runs the instances of a job. Its
// subpackages implement the job types.
package driver

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// The subdirectories of Job.ResultDirectory.
const (
	// OutputDirectoryName holds each output as a file with the output's name.
	OutputDirectoryName = "outputs"
	// LogDirectoryName holds the job's bounded stdout and stderr.
	LogDirectoryName = "logs"
	// FailureDirectoryName holds the files of Spec.FailurePaths. They are no outputs, so the job can still resume.
	FailureDirectoryName = "failure"
)

// ImageDirectoryName is the subdirectory of Job.StateDirectory with the image of a job
// in process mode. Only Instance.Pause changes it, so it may be read after Instance.Resume.
const ImageDirectoryName = "image"

// ErrJobFailed marks an error of Instance.Pause that fails the job's attempt.
// The agent retries after any other.
var ErrJobFailed = errors.New("job failed")

// ErrHostFault marks an error that nothing in a task can cause, whatever its errno.
var ErrHostFault = errors.New("host fault")

// IsExhaustion reports whether err is a lack of this machine's resources, or an ErrHostFault. Neither is the fault of a job.
func IsExhaustion(err error) bool {
	return slices.ContainsFunc([]error{ErrHostFault, unix.ENOBUFS, unix.ENOSPC, unix.EDQUOT, unix.EROFS, unix.EIO, unix.ENOMEM, unix.EMFILE, unix.ENFILE, unix.EAGAIN},
		func(cause error) bool { return errors.Is(err, cause) })
}

// ComputeDirtyShare returns the share of its state that a job is declared to
// rewrite while it does work microjoules. The share may exceed 1. The declaration
// is per interval at which the state leaves the cell, which is also what the planner admits.
func ComputeDirtyShare(task *ledgerpb.Task, work int64) float64 {
	spec := task.Spec
	intervalWork := spec.Power * cmp.Or(ledger.GetReplicationInterval(task), spec.Duration)
	return float64(spec.DirtyMillionths) * float64(work) / (1e6 * float64(max(1, intervalWork)))
}

// Driver starts the instances of one job type. It is safe for concurrent use.
type Driver interface {
	// Start creates an instance with a power share of zero. ctx bounds only the
	// call. After an error for which IsExhaustion holds, the agent repeats the call in the
	// same directories. Any other fails the job's attempt, with its text as the reason.
	Start(ctx context.Context, job Job) (Instance, error)
}

// Preparing is a [Driver] that can do part of a start ahead of a move.
type Preparing interface {
	// PrepareStart shortens a later Start in the same directories, which hold a pre-copy. It changes only Job.ScratchDirectory.
	PrepareStart(job Job)
	// CheckImage takes the result of [Imaging.ReadImageRequirements] on another host, and returns why this one could not restore that image.
	CheckImage(requirements []byte) error
}

// Reopening is a [Driver] whose jobs leave their results in their directories.
type Reopening interface {
	// Reopen returns a [Cooperating] instance for the directories of a job that has exited under an earlier agent process.
	Reopen(job Job) (Instance, error)
}

// Job describes one instance. The agent creates its directories before Start,
// except for those of scratch files and logs, and removes them all after Instance.Stop.
type Job struct {
	// Task is the record that created the instance, with its Spec and Epoch.
	// Its resume point, which is nil on a first start, is what the state and
	// result directories were restored from.
	Task *ledgerpb.Task
	// StateDirectory is the job's working directory. Checkpoints contain it.
	StateDirectory string
	// ResultDirectory holds the committed and staged outputs, and the logs.
	// Checkpoints contain it. Only the driver writes to it.
	ResultDirectory string
	// InputDirectory holds a mount point for each input. Checkpoints omit it.
	InputDirectory string
	// InputSources maps the path of each mount point to its content in InputCacheDirectory, which other jobs share.
	InputSources        map[string]string
	InputCacheDirectory string
	// Image is nil for a job that uses the cell's system directories.
	Image *Image
	// CoreCount is the core limit at a power share of 1, or 0 if there is none.
	CoreCount float64
	// ScratchDirectory is for the driver's own files. Checkpoints omit it.
	ScratchDirectory string
	Host             Host
}

// Image is an unpacked container image, which several jobs may share.
type Image struct {
	RootDirectory string
	// Environment has the image's default variables, as NAME=VALUE.
	Environment []string
}

// Host is the agent's side of one instance. It is safe for concurrent use.
type Host interface {
	// ReadSavedLog returns as much as is readable of a log file in the last version. It may be called only within Pause.
	ReadSavedLog(ctx context.Context, fileName string) []byte
	// RequestCheckpoint blocks until a checkpoint that was captured after the
	// call began is acknowledged, and with it every output staged before the
	// call. It returns an error if the instance is stopped first.
	RequestCheckpoint(ctx context.Context) error
	// RequestLocalPoint is RequestCheckpoint, but blocks only until the version is a recovery point on the cell's own disk.
	RequestLocalPoint(ctx context.Context) error
	// GetLeaseExpiry returns the time from which no process of the job may run,
	// even if the agent has stalled. A later call may extend it. It does not block.
	GetLeaseExpiry() time.Time
	// GetTask returns the task's present record, whose spec an update may have changed since the start.
	GetTask() *ledgerpb.Task
	// NotifyEnd reports that the job's command has ended, and that NotifyExit will follow. The
	// driver calls it at the latest before a Pause that finds so returns. It may be repeated, and does not block.
	NotifyEnd()
	// NotifyExit reports how the job has ended. The driver calls it
	// at most once, after the last process is gone. It does not block.
	NotifyExit(exit Exit)
}

// Exit is how a job ended.
type Exit struct {
	// Code is the exit status; 0 is success.
	Code int32
	// Failure is nonempty if the driver ended the job, for example over a limit.
	Failure string
	// IsOutOfMemory, with Failure, says that the limit was Spec.MemoryBytes.
	IsOutOfMemory bool
	// Interrupted is set if the instance ends through no fault of the job. It has
	// no result and costs no attempt, and the job resumes from its last checkpoint.
	Interrupted bool
	// IsPlanned, with Interrupted, says that the instance ended after its stop signal, or to end its device's draw, which is no fault of its cell either.
	IsPlanned bool
	// EngineFault, with Interrupted, says why the instance could not continue in process mode.
	EngineFault *ledgerpb.EngineFault
}

// Instance is one execution of a job. It runs while its power share is positive
// and it is not paused. SetPowerShare and Stop may be called concurrently with
// any method. Every method remains valid after the job has exited or stopped.
type Instance interface {
	// SetPowerShare sets the granted fraction of Spec.Power, from 0 to 1. It
	// takes effect at once, and does not block.
	SetPowerShare(share float64)
	// Pause returns once nothing changes the state directory or a file of the result directory,
	// which holds until Resume. workDone is the job's total work in microjoules. Pause
	// returns the outputs staged since the previous Pause, in order. The agent
	// also calls it after the job's exit, for the final outputs. Pausing a
	// paused instance is allowed, and one Resume ends the pause.
	Pause(ctx context.Context, workDone int64) ([]*umbrav1.Output, error)
	// Resume ends a pause.
	Resume()
	// Stop ends the instance, and returns once all of its processes are gone.
	Stop()
}

// Succeeding is an [Instance] that the agent ends.
type Succeeding interface {
	// MarkSuccess makes the next Pause stage the outputs that commit only with the job's success.
	MarkSuccess()
}

// Cooperating is an [Instance] whose job may choose the states from which it resumes.
type Cooperating interface {
	// IsStateConsistent reports whether the job can resume from the state that the
	// last Pause left. If not, a capture repeats the state tree and the outputs of the previous one.
	IsStateConsistent() bool
	// MustRestart reports whether, as of the last Pause, the previous state tree is
	// unusable too. A capture then stores an empty one, with no work done.
	MustRestart() bool
	// SendStopSignal sends Spec.StopSignal, and does not block. The job's next call, or its
	// exit, requests a last checkpoint. If that is answered, the instance is interrupted.
	SendStopSignal()
	// StageDeclaredOutputs stages the files of Spec.OutputPaths after an exit with status 0, and returns
	// them, new or not. It does so for as many as it can in spite of an error, and may be repeated.
	StageDeclaredOutputs(ctx context.Context) ([]*umbrav1.Output, error)
}

// FailureKeeping is an [Instance] whose job may leave files for its tenant when it fails.
type FailureKeeping interface {
	// KeepFailureFiles copies as many files of Spec.FailurePaths as it can to FailureDirectoryName. It may be repeated.
	KeepFailureFiles(ctx context.Context)
}

// Imaging is a [Cooperating] instance that may run in process mode.
type Imaging interface {
	// PrepareImage shortens the next Pause, by storing memory while the job still runs.
	PrepareImage()
	// TrimImage follows a capture, and deletes what only that needed of the image.
	TrimImage()
	// DescribeImage returns the image that the last Pause left in a consistent state, or nil.
	// If that Pause could not save one, failure says why.
	DescribeImage() (image *ledgerpb.Image, failure string)
	// ReadImageRequirements returns what the image of DescribeImage, which must not be nil, needs of the host that restores it.
	ReadImageRequirements() ([]byte, error)
}

// Usage is what one instance has used of its host.
type Usage struct {
	// Age is the time from the start of the instance to this measurement.
	Age time.Duration
	// CPUTime is the user and system time of all of the job's processes, those that have exited included.
	CPUTime time.Duration
	// ThrottledTime is for how long the job has used all the CPU time that its positive power share allowed.
	ThrottledTime time.Duration
	// PeakMemoryBytes is the peak of the memory that the task's memory_bytes bounds.
	PeakMemoryBytes int64
	// StateBytes is the last sample of what the task's state_bytes bounds.
	StateBytes int64
	// PrecedesGrant is set if the present power share and core limit had not taken effect at this measurement.
	PrecedesGrant bool
}

// Metered is an [Instance] whose draw depends on what its job does. Its methods
// do not block, and may be called concurrently with any other.
type Metered interface {
	// SetCoreLimit bounds the job's CPU time to coreCount seconds in a second,
	// averaged over a few seconds. There is no bound before the first call.
	SetCoreLimit(coreCount float64)
	// Halt stops a job with a power share of zero completely, until its share is positive again. A job that
	// is only suspended may keep a thousandth of a core, with which it can still exit.
	Halt()
	// GetUsage returns the last measurement, and whether the job's processes are gone.
	GetUsage() (usage Usage, hasEnded bool)
}

// Watchable is a [Metered] instance that can be measured often, at a cost.
type Watchable interface {
	// SetWatched has the result of GetUsage renewed every 50 ms. It does not block.
	SetWatched(isWatched bool)
}
