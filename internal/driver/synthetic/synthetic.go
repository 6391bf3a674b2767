// Package synthetic is the job driver for load tests. A synthetic job runs no
// process, but it has real state, and it notices any state that is restored wrongly.
//
// The state is one incompressible file of 64 extents, which the job rewrites in
// rotation as it works. At each checkpoint it stages a small output that names
// the state and the previous output. The content depends on the epoch, so two
// instances never produce the same state by chance. A restored instance checks
// its state against its last output, and fails on a mismatch.
//
// The agent keeps the job's clock and ends the job. The job does its writes when
// it is paused, which is the only time at which they can be observed.
package synthetic

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"lukechampine.com/blake3"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger"
)

// mismatchExitCode is the exit code of a job whose restored state is wrong.
const mismatchExitCode = 70

// Driver starts synthetic jobs.
type Driver struct{}

// chainRecord is the content of an output.
type chainRecord struct {
	Index    uint64 `json:"index"`
	Epoch    uint64 `json:"epoch"`
	WorkDone int64  `json:"work_done_microjoules"`
	// Previous is the digest of the previous output, and State that of the extents' checksums.
	Previous string `json:"previous"`
	State    string `json:"state"`
}

type instance struct {
	job  driver.Job
	stop context.CancelFunc

	mutex   sync.Mutex
	state   stateFile
	isReady bool
	// next is the output to stage next, with the WorkDone of the previous one.
	next chainRecord
	// rewrittenCount counts the extents that the instance has rewritten, and the fraction of the next one that is due.
	rewrittenCount float64
	// hasSucceeded makes the output dataName due, until isDataStaged.
	hasSucceeded, isDataStaged bool
}

// Start returns at once. The instance writes or verifies its state in the background.
func (Driver) Start(_ context.Context, job driver.Job) (driver.Instance, error) {
	ctx, stop := context.WithCancel(context.Background())
	task := job.Task
	i := &instance{
		job: job, stop: stop,
		state: stateFile{path: filepath.Join(job.StateDirectory, "state"), size: task.Spec.StateBytes, taskID: task.Id, epoch: task.Epoch},
		next:  chainRecord{Index: ledger.GetResumePoint(task).GetOutputCount(), Epoch: task.Epoch},
	}
	i.mutex.Lock()
	go func() {
		defer i.mutex.Unlock()
		if err := i.prepareState(ctx); errors.Is(err, driver.ErrJobFailed) {
			job.Host.NotifyExit(driver.Exit{Code: mismatchExitCode, Failure: err.Error()})
		}
	}()
	return i, nil
}

// prepareState creates or verifies the state, unless that is done.
func (i *instance) prepareState(ctx context.Context) (err error) {
	switch {
	case i.isReady:
	case i.next.Index == 0:
		err = i.state.writeExtents(ctx, 0, extentCount)
	default:
		err = i.verifyState(ctx)
	}
	i.isReady = err == nil
	return err
}

func (i *instance) verifyState(ctx context.Context) error {
	path := i.getOutputPath(i.next.Index - 1)
	content, err := os.ReadFile(path)
	if err == nil {
		err = i.state.readChecksums(ctx)
	}
	if errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%w: restored checkpoint is incomplete: %w", driver.ErrJobFailed, err)
	} else if err != nil {
		return err
	}
	digest := computeDigest(content)
	if committed := ledger.GetResumePoint(i.job.Task).NewOutputs; len(committed) > 0 && committed[len(committed)-1].Digest != digest {
		return fmt.Errorf("%w: restored output %s has digest %s, expected %s",
			driver.ErrJobFailed, filepath.Base(path), digest, committed[len(committed)-1].Digest)
	}
	var last chainRecord
	if err := json.Unmarshal(content, &last); err != nil {
		return fmt.Errorf("%w: restored output %s: %w", driver.ErrJobFailed, filepath.Base(path), err)
	}
	if actual := i.state.computeDigest(); actual != last.State {
		return fmt.Errorf("%w: restored state has digest %s, expected %s", driver.ErrJobFailed, actual, last.State)
	}
	i.next.Previous, i.next.WorkDone = digest, last.WorkDone
	i.rewrittenCount = extentCount * driver.ComputeDirtyShare(i.job.Host.GetTask(), last.WorkDone)
	return nil
}

func (i *instance) getOutputPath(index uint64) string {
	return filepath.Join(i.job.ResultDirectory, driver.OutputDirectoryName, fmt.Sprintf("chain-%06d.json", index))
}

// Pause advances the state to workDone, and stages its outputs. After an error the next Pause repeats both.
func (i *instance) Pause(ctx context.Context, workDone int64) ([]*umbrav1.Output, error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if err := i.prepareState(ctx); err != nil {
		return nil, err
	}
	data, err := i.writeData(ctx)
	if err != nil {
		return nil, err
	}
	links, err := i.extendChain(ctx, workDone)
	if err != nil {
		return nil, err
	}
	i.isDataStaged = i.hasSucceeded
	return append(links, data...), nil
}

// extendChain rewrites the extents that workDone makes due, and returns the output that names the new state.
func (i *instance) extendChain(ctx context.Context, workDone int64) ([]*umbrav1.Output, error) {
	if workDone <= i.next.WorkDone && i.next.Index > 0 {
		return nil, nil
	}
	rewrittenCount := i.rewrittenCount + extentCount*driver.ComputeDirtyShare(i.job.Host.GetTask(), workDone-i.next.WorkDone)
	end := extentCount + int64(rewrittenCount)
	if err := i.state.writeExtents(ctx, max(extentCount+int64(i.rewrittenCount), end-extentCount), end); err != nil {
		return nil, err
	}
	staged := i.next
	staged.WorkDone, staged.State = workDone, i.state.computeDigest()
	content, err := json.Marshal(staged)
	if err != nil {
		return nil, err
	}
	content = append(content, '\n')
	path := i.getOutputPath(staged.Index)
	if err := os.WriteFile(path, content, 0o644); err != nil {
		return nil, err
	}
	output := &umbrav1.Output{Name: filepath.Base(path), SizeBytes: int64(len(content)), Digest: computeDigest(content)}
	i.rewrittenCount = rewrittenCount
	i.next = chainRecord{Index: staged.Index + 1, Epoch: staged.Epoch, WorkDone: workDone, Previous: output.Digest}
	return []*umbrav1.Output{output}, nil
}

func (*instance) SetPowerShare(float64) {}

func (*instance) Resume() {}

func (i *instance) Stop() {
	i.stop()
	i.mutex.Lock() // Waits for the writes in progress.
	defer i.mutex.Unlock()
}

func computeDigest(content []byte) string {
	digest := blake3.Sum256(content)
	return hex.EncodeToString(digest[:])
}
