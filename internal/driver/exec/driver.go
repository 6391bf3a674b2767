// Package exec runs a job's command in a sandbox, and gives it bounded logs and
// the socket of package jobapi.
package exec

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/driver/cgroup"
	"github.com/kobalt-orbital/umbra/internal/driver/device"
	"github.com/kobalt-orbital/umbra/internal/driver/jobapi"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const sandboxInputDirectory = "/umbra/inputs"

// Config holds the operator's settings.
type Config struct {
	// AllowNetwork gives jobs the host's network.
	AllowNetwork bool
	// DisableCgroups has the limits of jobs polled, even if the agent could create cgroups.
	DisableCgroups bool
	// PrivateDirectories hold what no job may read: the agent's keys and data.
	PrivateDirectories []string
	// EngineDirectory holds what process mode keeps across restarts. Empty disables that mode.
	EngineDirectory string
	// Devices is nil for a cell without accelerators.
	Devices *device.Pool
}

// Driver implements [driver.Driver].
type Driver struct {
	config Config
	// cgroupErr says why cgroup is nil.
	cgroup    cgroup.Paths
	cgroupErr error
	// engineErr says why engine is nil.
	engine    atomic.Pointer[engine]
	engineErr error
}

// New runs a trial command in a sandbox. Its error says why this host cannot run
// exec jobs.
func New(config Config) (*Driver, error) {
	if index := slices.IndexFunc(config.PrivateDirectories, sandbox.IsVisible); index >= 0 {
		return nil, fmt.Errorf("sandbox unavailable: %s is in a system directory that jobs can read", config.PrivateDirectories[index])
	}
	d := &Driver{config: config}
	if d.cgroup, d.cgroupErr = probeCgroup(config); d.cgroupErr != nil {
		if err := sandbox.Probe(config.AllowNetwork, nil); err != nil {
			return nil, fmt.Errorf("sandbox unavailable: %w", err)
		}
	}
	probed, err := probeEngine(context.Background(), config)
	d.engineErr = err
	d.engine.Store(probed)
	return d, nil
}

// probeCgroup runs a trial command in a cgroup below the agent's own.
func probeCgroup(config Config) (cgroup.Paths, error) {
	if config.DisableCgroups {
		return nil, errors.New("the agent runs with --disable-cgroups")
	}
	delegated, err := cgroup.Claim()
	if err == nil {
		err = sandbox.Probe(config.AllowNetwork, delegated)
	}
	if err != nil {
		return nil, err
	}
	return delegated, nil
}

// DescribeLimiter returns what limits and meters the jobs and, if that is polling, why.
func (d *Driver) DescribeLimiter() string {
	switch {
	case d.cgroup == nil:
		return "polling: " + d.cgroupErr.Error()
	case d.cgroup.IsUnified():
		return "cgroup v2"
	}
	return "cgroup v1"
}

// DescribeEngine returns the engine of process mode, or why this host has none.
func (d *Driver) DescribeEngine() (_ *ledgerpb.Engine, unavailable string) {
	if e := d.engine.Load(); e != nil {
		return e.Engine, ""
	}
	return nil, d.engineErr.Error()
}

// AwaitEngine repeats a failed trial of the engine until one passes, since a full disk or an overload may have caused the
// failure. It returns nil if no trial has failed, or once ctx ends. It must be called at most once.
func (d *Driver) AwaitEngine(ctx context.Context) *ledgerpb.Engine {
	for delay := time.Second; errors.Is(d.engineErr, errTrialFailed) && wait.Sleep(ctx, delay); delay = min(2*delay, maxProbeInterval) {
		if probed, err := probeEngine(ctx, d.config); err == nil {
			d.engine.Store(probed)
			return probed.Engine
		}
	}
	return nil
}

// Start implements [driver.Driver].
func (d *Driver) Start(ctx context.Context, job driver.Job) (driver.Instance, error) {
	if len(job.Task.Spec.GetExec().GetCommand()) == 0 {
		return nil, errors.New("exec.command is empty")
	}
	if err := os.MkdirAll(job.ScratchDirectory, 0o700); err != nil {
		return nil, err
	}
	started, err := d.startInstance(ctx, job)
	if err != nil {
		return nil, err // A nil *instance would make a non-nil driver.Instance.
	}
	return started, nil
}

func (d *Driver) buildSandboxSpec(job driver.Job) sandbox.Spec {
	spec := job.Task.Spec
	coreCount := int(min(cmp.Or(math.Ceil(job.CoreCount), math.Inf(1)), float64(runtime.NumCPU())))
	variables := map[string]string{
		"PATH": "/usr/local/bin:/usr/bin:/bin", "HOME": sandbox.WorkingDirectory, "LANG": "C.UTF-8",
		// OpenMP, BLAS libraries, nproc and Python do not read the CPU limit of a cgroup.
		"OMP_NUM_THREADS": strconv.Itoa(coreCount), "PYTHON_CPU_COUNT": strconv.Itoa(coreCount),
	}
	var rootDirectory string
	commandPath := path.Dir(sandbox.ExecutablePath)
	if job.Image != nil {
		rootDirectory, commandPath = job.Image.RootDirectory, sandbox.LauncherDirectory+":"+commandPath
		for _, variable := range job.Image.Environment {
			name, value, _ := strings.Cut(variable, "=")
			variables[name] = value
		}
	}
	maps.Copy(variables, spec.Exec.Env)
	maps.Copy(variables, spec.Exec.Secrets)
	maps.Copy(variables, map[string]string{
		"PATH":                        commandPath + ":" + variables["PATH"],
		jobapi.StateDirectoryVariable: sandbox.WorkingDirectory,
		jobapi.InputDirectoryVariable: sandboxInputDirectory,
		jobapi.SocketVariable:         sandbox.SocketPath,
		jobapi.EpochVariable:          strconv.FormatUint(job.Task.Epoch, 10),
		// No variable can hold a NUL, which a request ID may have.
		jobapi.TaskIDVariable: strings.ReplaceAll(job.Task.RequestId, "\x00", "%00"),
	})
	// A restored process would keep the epoch of a fenced instance. A job that did not declare the mode may require the variable.
	if ledger.HasProcessLayout(spec) && !spec.IsModeDefault {
		delete(variables, jobapi.EpochVariable)
	}
	if element := spec.Array; element != nil {
		variables[jobapi.ArrayIndexVariable] = fmt.Sprint(element.Index)
		variables[jobapi.ArraySizeVariable] = fmt.Sprint(element.Size)
	}
	mounts := map[string]string{sandboxInputDirectory: job.InputDirectory}
	d.addDeviceAccess(job, variables, mounts)
	var environment []string
	for _, name := range slices.Sorted(maps.Keys(variables)) {
		environment = append(environment, name+"="+variables[name])
	}
	for inputPath, source := range job.InputSources {
		mounts[path.Join(sandboxInputDirectory, inputPath)] = source
	}
	var sharedDirectory string
	if len(job.InputSources) > 0 || job.Image != nil {
		sharedDirectory = job.InputCacheDirectory
	}
	return sandbox.Spec{
		Command: spec.Exec.Command, Environment: environment, StateDirectory: job.StateDirectory, RootDirectory: rootDirectory,
		ReadOnlyMounts: mounts, SharedDirectory: sharedDirectory,
		StorageBytes:   spec.StateBytes,
		MemoryBytes:    spec.MemoryBytes,
		CoreCount:      coreCount,
		Cgroup:         d.cgroup,
		AllowNetwork:   d.config.AllowNetwork,
		GetLeaseExpiry: job.Host.GetLeaseExpiry,
		// Only a task from before the upgrade from 0.1.0 stores no mode, and its state_bytes did not include the overhead.
		ExemptsOverhead: spec.CheckpointMode == umbrav1.CheckpointMode_CHECKPOINT_MODE_UNSPECIFIED,
	}
}
