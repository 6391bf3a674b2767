package bench

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
)

// ProcessUsage is what some local processes used during a phase.
type ProcessUsage struct {
	Name  string  `json:"name"`
	Cores float64 `json:"cores"`
	// ResidentBytes is the resident set size at the end.
	ResidentBytes int `json:"resident_bytes"`
}

// measureProcesses sends the usage over duration, which starts after delay.
func measureProcesses(ctx context.Context, cluster *devcluster.Cluster, delay, duration time.Duration) <-chan []ProcessUsage {
	result := make(chan []ProcessUsage, 1)
	go func() {
		wait.Sleep(ctx, delay)
		before := readTotalUsage(cluster)
		wait.Sleep(ctx, duration)
		usage := readTotalUsage(cluster)
		for index := range usage {
			usage[index].Cores = max(0, usage[index].Cores-before[index].Cores) / duration.Seconds()
		}
		result <- usage
	}()
	return result
}

// readTotalUsage returns CPU seconds in the place of cores. A process that is not running counts as zero.
func readTotalUsage(cluster *devcluster.Cluster) []ProcessUsage {
	var usage []ProcessUsage
	addProcess := func(name string, processID int) {
		index := slices.IndexFunc(usage, func(other ProcessUsage) bool { return other.Name == name })
		if index < 0 {
			index, usage = len(usage), append(usage, ProcessUsage{Name: name})
		}
		if process, err := procfs.NewProc(processID); err == nil {
			if stat, err := process.Stat(); err == nil {
				usage[index].Cores += stat.CPUTime()
				usage[index].ResidentBytes += stat.ResidentMemory()
			}
		}
	}
	for _, process := range cluster.Processes {
		if process.Role == devcluster.RoleAgent {
			addProcess("agents", process.FindProcessID())
		} else {
			addProcess(process.Name, process.FindProcessID())
		}
	}
	addProcess("load", os.Getpid())
	return usage
}

// moveFleet confines the agents and the simulator, which stand for other machines, to cpuList.
func moveFleet(ctx context.Context, cluster *devcluster.Cluster, cpuList string) error {
	for _, process := range cluster.Processes {
		if cpuList == "" || process.Role == devcluster.RoleServer {
			continue
		}
		command := exec.CommandContext(ctx, "taskset", "--all-tasks", "--cpu-list", "--pid", cpuList, strconv.Itoa(process.FindProcessID()))
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("move %s to CPUs %s: %w: %s", process.Name, cpuList, err, output)
		}
	}
	return nil
}

// saveProfiles writes CPU profiles of the servers and of this process, and heap profiles of the servers, to the run's directory.
func (r *run) saveProfiles(ctx context.Context) error {
	httpClient, err := r.newHTTPClient(ctx)
	if err != nil {
		return err
	}
	own, err := os.Create(filepath.Join(r.Directory, "load.cpu.pprof"))
	if err != nil {
		return err
	}
	defer own.Close()
	if err := pprof.StartCPUProfile(own); err != nil {
		return err
	}
	defer pprof.StopCPUProfile()
	var group errgroup.Group
	for index, endpoint := range r.cluster.Config.Endpoints {
		for kind, path := range map[string]string{"cpu": fmt.Sprintf("profile?seconds=%.0f", r.ProfileDuration.Seconds()), "heap": "heap"} {
			group.Go(func() error {
				if kind == "heap" {
					wait.Sleep(ctx, r.ProfileDuration)
				}
				profile, err := callHTTP(ctx, httpClient, r.cluster.Config.SelectToken(""), http.MethodGet, endpoint+"/debug/pprof/"+path, nil)
				if err != nil {
					return err
				}
				return os.WriteFile(filepath.Join(r.Directory, fmt.Sprintf("server-%d.%s.pprof", index, kind)), profile, 0o644)
			})
		}
	}
	return group.Wait()
}
