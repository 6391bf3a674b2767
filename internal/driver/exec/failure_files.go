package exec

import (
	"context"
	"os"
	"path/filepath"

	"github.com/kobalt-orbital/umbra/internal/driver"
)

// maxFailureBytes bounds the failure files of a task together.
const maxFailureBytes = 256 << 20

func locateFailureDirectory(job driver.Job) string {
	return filepath.Join(job.ResultDirectory, driver.FailureDirectoryName)
}

// KeepFailureFiles implements [driver.FailureKeeping].
func (i *instance) KeepFailureFiles(ctx context.Context) {
	_, hasEnded := i.sandbox.GetUsage() // A job that has timed out is only suspended, since an update may raise its limit.
	keepFailureFiles(ctx, i.job, i.workingDirectory, !hasEnded)
}

// KeepFailureFiles implements [driver.FailureKeeping].
func (i exitedInstance) KeepFailureFiles(ctx context.Context) {
	keepFailureFiles(ctx, i.job, i.getWorkingDirectory(), false)
}

// keepFailureFiles ignores errors: a failed job may lack any of the paths, and its exit matters more than its files.
func keepFailureFiles(ctx context.Context, job driver.Job, workingDirectory string, isJobAlive bool) {
	files := &outputSet{
		directory: locateFailureDirectory(job), spoolDirectory: job.ScratchDirectory, quotaBytes: maxFailureBytes, isJobAlive: isJobAlive, skipsLargeFiles: true,
	}
	if len(job.Task.Spec.FailurePaths) == 0 || os.RemoveAll(files.directory) != nil || os.Mkdir(files.directory, 0o700) != nil {
		return
	}
	for _, pattern := range job.Task.Spec.FailurePaths { // An error in one pattern must not end the others.
		_, _ = files.stageDeclared(ctx, workingDirectory, []string{pattern})
	}
}
