package exec

import (
	"context"
	"os"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/filetree"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger"
)

// exitedInstance is the directories of a job that has exited under an earlier agent process. It has no state to resume from.
type exitedInstance struct {
	job     driver.Job
	outputs *outputSet
}

// Reopen implements [driver.Reopening].
func (*Driver) Reopen(job driver.Job) (driver.Instance, error) {
	if err := filetree.Remove(job.ScratchDirectory); err != nil {
		return nil, err
	}
	if err := os.Mkdir(job.ScratchDirectory, 0o700); err != nil {
		return nil, err
	}
	outputs, err := openOutputSet(job, job.Task.Spec.StateBytes)
	if err != nil {
		return nil, err
	}
	return exitedInstance{job, outputs}, nil
}

// StageDeclaredOutputs implements [driver.Cooperating].
func (i exitedInstance) StageDeclaredOutputs(ctx context.Context) ([]*umbrav1.Output, error) {
	return i.outputs.stageDeclared(ctx, i.getWorkingDirectory(), i.job.Task.Spec.OutputPaths)
}

func (i exitedInstance) getWorkingDirectory() string {
	if ledger.HasProcessLayout(i.job.Task.Spec) {
		return locateWorkingDirectory(i.job.StateDirectory)
	}
	return i.job.StateDirectory
}

func (i exitedInstance) Pause(context.Context, int64) ([]*umbrav1.Output, error) {
	return i.outputs.takeStaged(), nil
}

func (exitedInstance) IsStateConsistent() bool { return false }
func (exitedInstance) MustRestart() bool       { return false }

// The remaining methods have no process to act on.

func (exitedInstance) SetPowerShare(float64) {}
func (exitedInstance) Resume()               {}
func (exitedInstance) Stop()                 {}
func (exitedInstance) SendStopSignal()       {}
