// Package devcluster runs a whole cluster as real processes on loopback: the
// servers, the simulator and the agents. It is what `umbra dev`, the scenario
// runner and the end-to-end tests start.
package devcluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
)

const (
	// ConfigFileName is the client configuration in a cluster's directory. It exists once the cluster is ready.
	ConfigFileName = "cluster.json"
	// readyTimeout is how long a start may go without another cell becoming ready.
	readyTimeout = 2 * time.Minute
	pollInterval = 50 * time.Millisecond
)

// WithoutEngine is the AgentFlags of a cluster that runs no program in process mode. It saves each agent a second of CPU time at its start.
var WithoutEngine = []string{"--disable-process-mode"}

// Options configures Start.
type Options struct {
	// Directory holds the cluster. If it already has one, that cluster resumes and Shape is not used.
	Directory string
	Shape     Shape
	// Binary is the umbra executable. The default is the running one.
	Binary string
	// LogDirectory gets a file for each process. The default is Directory/logs.
	LogDirectory string
	// FleetDirectory, if set, holds the data of the agents and the simulator, so that they do not share the servers' disk.
	FleetDirectory string
	// Tenants get a token in the client configuration, besides "korin-survey" and "example".
	Tenants []string
	// ServerFlags and AgentFlags are added to the command line of each server and each agent.
	ServerFlags, AgentFlags []string
	// DiskBytes, if not 0, puts each data directory on a tmpfs of that size until Stop, which
	// discards its content. It needs the right to mount, as a new user and mount namespace gives.
	DiskBytes int64
	// OnExit, if set, is called when a process exits without a call to Kill or Stop.
	OnExit func(process *Process, err error)
}

// Cluster is a set of running processes. Its methods are safe for concurrent use.
type Cluster struct {
	// Config is the content of the file at ConfigPath, except that its process IDs are not kept current.
	Config     *client.Config
	ConfigPath string
	Processes  []*Process

	isAttached   bool
	logDirectory string
	onExit       func(*Process, error)
	// earlyExit receives the first unexpected exit, which fails a start.
	earlyExit chan error
	// heldFiles are the directory's lock and the port reservations.
	heldFiles   []*os.File
	configMutex sync.Mutex
}

// Start creates or resumes the cluster in options.Directory, and returns once
// every cell is connected and has its limits. ctx bounds only the call. The
// processes end at Stop, or when this process ends in any way.
func Start(ctx context.Context, options Options) (_ *Cluster, err error) {
	if options.Directory, err = filepath.Abs(options.Directory); err != nil {
		return nil, err
	}
	if options.Binary == "" {
		if options.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	cluster := &Cluster{
		logDirectory: cmp.Or(options.LogDirectory, filepath.Join(options.Directory, "logs")),
		onExit:       options.OnExit, earlyExit: make(chan error, 1),
	}
	if err := cluster.start(ctx, options); err != nil {
		cluster.Stop()
		return nil, err
	}
	return cluster, nil
}

func (c *Cluster) start(ctx context.Context, options Options) error {
	if err := c.lockDirectory(options.Directory); err != nil {
		return err
	}
	layout, err := c.openLayout(options.Directory, options.Shape)
	if err != nil {
		return err
	}
	if c.Config, err = layout.buildConfig(options); err != nil {
		return err
	}
	c.addProcesses()
	if options.DiskBytes > 0 {
		for _, process := range c.Processes {
			if err := process.mountDisk(options.DiskBytes); err != nil {
				return err
			}
		}
	}
	// Agents start last, so that they do not begin in a reconnect backoff.
	if err := c.startProcesses(func(process *Process) bool { return process.Role != RoleAgent }); err != nil {
		return err
	}
	operator, err := client.New(c.Config, client.Options{})
	if err != nil {
		return err
	}
	defer operator.Close()
	if err := c.waitForCells(ctx, operator, layout.Shape.Fleet.CountCells(), hasLimits); err != nil {
		return err
	}
	if err := c.startProcesses(func(process *Process) bool { return process.Role == RoleAgent }); err != nil {
		return err
	}
	if threshold := options.Shape.Fleet.ApprovalThresholdWatts; threshold > 0 {
		request := &umbrav1.UpdatePolicyRequest{Policy: &umbrav1.Policy{ApprovalThresholdWatts: &threshold}}
		if _, err := operator.Policy.UpdatePolicy(ctx, request); err != nil {
			return fmt.Errorf("set the approval threshold: %w", err)
		}
	}
	if err := c.waitForCells(ctx, operator, layout.Shape.Fleet.CountCells()+layout.Shape.Fleet.GroundCells, isConnected); err != nil {
		return err
	}
	return c.SaveConfig()
}

// Attach returns the running cluster that a client configuration describes. It
// has processes only if the file lists them. Those that it restarts outlive this process.
func Attach(configPath string) (*Cluster, error) {
	config, err := client.LoadConfig(configPath)
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{Config: config, ConfigPath: configPath, isAttached: true, logDirectory: filepath.Join(filepath.Dir(configPath), "logs")}
	cluster.addProcesses()
	return cluster, nil
}

func (c *Cluster) addProcesses() {
	for _, description := range c.Config.Processes {
		c.Processes = append(c.Processes, &Process{Process: description, cluster: c})
	}
}

func (c *Cluster) lockDirectory(directory string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	lock, err := os.Open(directory)
	if err != nil {
		return err
	}
	c.heldFiles = append(c.heldFiles, lock)
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return fmt.Errorf("directory %s is in use by another cluster: %w", directory, err)
	}
	return nil
}

// claimConfigPath removes the configuration of an earlier start, which would signal readiness too early.
func (c *Cluster) claimConfigPath(directory string) error {
	c.ConfigPath = filepath.Join(directory, ConfigFileName)
	if err := os.Remove(c.ConfigPath); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (c *Cluster) startProcesses(isSelected func(*Process) bool) error {
	var group errgroup.Group
	group.SetLimit(8)
	for _, process := range c.Processes {
		if isSelected(process) {
			group.Go(process.launch)
		}
	}
	return group.Wait()
}

func hasLimits(cell *umbrav1.Cell) bool { return cell.PublisherIncarnation > 0 && !cell.TelemetryStale }

func isConnected(cell *umbrav1.Cell) bool {
	return (cell.Ground || hasLimits(cell)) && cell.State != umbrav1.CellState_CELL_STATE_LOST && cell.State != umbrav1.CellState_CELL_STATE_UNREACHABLE
}

func (c *Cluster) waitForCells(ctx context.Context, operator *client.Client, expectedCount int, isReady func(*umbrav1.Cell) bool) error {
	highestCount, progressTime := 0, time.Now()
	for {
		readyCount, err := countCells(ctx, operator, isReady)
		if readyCount >= expectedCount {
			return nil
		}
		if readyCount > highestCount {
			highestCount, progressTime = readyCount, time.Now()
		}
		if time.Since(progressTime) > readyTimeout {
			return errors.Join(fmt.Errorf("only %d of %d cells became ready; see the logs in %s", readyCount, expectedCount, c.logDirectory), err)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case err := <-c.earlyExit:
			return err
		case <-time.After(pollInterval):
		}
	}
}

func countCells(ctx context.Context, operator *client.Client, isCounted func(*umbrav1.Cell) bool) (count int, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The timer restarts with each cell, so it ends a stalled listing but not a long one.
	const stallTimeout = time.Second
	timer := time.AfterFunc(stallTimeout, cancel)
	defer timer.Stop()
	for cell, err := range operator.ListCells(ctx, "") {
		timer.Reset(stallTimeout)
		if err != nil {
			return count, err
		}
		if isCounted(cell) {
			count++
		}
	}
	return count, nil
}

// SaveConfig atomically writes the client configuration, with the present process IDs.
func (c *Cluster) SaveConfig() error {
	c.configMutex.Lock()
	defer c.configMutex.Unlock()
	config := *c.Config
	config.Processes = slices.Clone(config.Processes)
	for index, process := range c.Processes {
		config.Processes[index].PID = cmp.Or(process.FindProcessID(), process.PID)
	}
	encoded, err := json.MarshalIndent(config, "", " ")
	if err != nil {
		return err
	}
	return pki.WriteSecretFile(c.ConfigPath, append(encoded, '\n'))
}

// FindProcess returns the process with the given name or the agent of the named cell, or nil.
func (c *Cluster) FindProcess(name string) *Process {
	index := slices.IndexFunc(c.Processes, func(process *Process) bool { return process.Name == name || slices.Contains(process.Cells, name) })
	if index < 0 {
		return nil
	}
	return c.Processes[index]
}

// Stop ends every process, including one that was restarted from its argv, and
// returns once they are gone. It does nothing to an attached cluster.
func (c *Cluster) Stop() {
	if c.isAttached {
		return
	}
	if c.ConfigPath != "" {
		os.Remove(c.ConfigPath)
	}
	var group sync.WaitGroup
	for _, process := range c.Processes {
		group.Go(func() {
			process.Stop()
			process.unmountDisk()
		})
	}
	group.Wait()
	for _, file := range c.heldFiles {
		file.Close()
	}
}
