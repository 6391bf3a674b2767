// Package simulation runs Umbra's production logic in a seeded, deterministic world
// of faults, and checks its promises at every step. docs/testing.md describes it.
//
// A run has three phases: load with random faults, repair of every fault, and a
// bounded wait in which the system must finish its work and converge.
package simulation

import (
	"fmt"
	"io"
	"runtime/debug"
	"time"

	"github.com/kobalt-orbital/umbra/internal/harness/simulation/world"
)

// epochUnixNanoseconds is the true wall time at the start of every run.
const epochUnixNanoseconds = 1_800_000_000 * int64(time.Second)

// Workload selects what runs on top of the simulated servers.
type Workload string

const (
	// WorkloadLog proposes opaque entries and changes the membership. It is cheap,
	// and tests consensus alone.
	WorkloadLog Workload = "log"
	// WorkloadRecovery is WorkloadLog after a forced recovery.
	WorkloadRecovery Workload = "recovery"
	// WorkloadFleet runs the ledger, the planner, the shard core and the agents' core.
	WorkloadFleet Workload = "fleet"
	// WorkloadEviction is WorkloadFleet with tasks that also compete for memory.
	WorkloadEviction Workload = "eviction"
	// WorkloadGround is WorkloadFleet with ground cells.
	WorkloadGround Workload = "ground"
	// WorkloadPipelines is WorkloadFleet with more pipelines than the fleet can finish.
	WorkloadPipelines Workload = "pipelines"
	// WorkloadGaps fails cells, and takes them out of service, during and after planned gaps of their ground links.
	WorkloadGaps Workload = "gaps"
	// WorkloadRestores is WorkloadGaps with pipelines, and with the loss of every server and a restore.
	WorkloadRestores Workload = "restores"
	// WorkloadContention overloads a few cells, with quotas, maintenance and restores, and with few faults.
	WorkloadContention Workload = "contention"
	// WorkloadSaves is WorkloadContention with more tasks and more slack, and with mostly programs that save only on their stop signal.
	WorkloadSaves Workload = "saves"
)

// Counters counts what happened in a run, by name. They show that the faults bite
// and that the checks have something to check.
type Counters map[string]int

// Result is the outcome of one seed.
type Result struct {
	// Err is the first violation, or nil.
	Err         error
	Fingerprint uint64
	Duration    time.Duration // virtual
	Counters    Counters
}

// workload is the application on the servers, with its clients and its invariants.
type workload interface {
	// openMachine starts the state machine of a replica from what it has stored.
	openMachine(replica *replica) stateMachine
	// startLoad starts the clients, and returns the workload's own faults.
	startLoad() []fault
	// stopLoad ends new requests. It is called once the faults are repaired.
	stopLoad()
	// findUnfinishedWork describes work that has not yet converged, or returns "".
	findUnfinishedWork() string
}

// Run simulates one seed. If trace is not nil, it receives a log of the run.
func Run(kind Workload, seed uint64, trace io.Writer) (result Result) {
	w := world.New(seed, trace)
	result.Counters = Counters{}
	defer func() {
		if cause := recover(); cause != nil {
			w.Failf("panic: %v\n%s", cause, debug.Stack())
		}
		result.Err = w.Err()
		result.Fingerprint = w.Fingerprint()
		result.Duration = w.Now()
	}()

	cluster := newCluster(w, result.Counters, world.DrawOne(w, 3, 5))
	defer cluster.stopCoroutines()
	var faultDuration, recoveryTimeout time.Duration
	switch kind {
	case WorkloadLog:
		cluster.workload = newLogWorkload(cluster)
		faultDuration = 12 * time.Second
		recoveryTimeout = 30 * time.Second
	case WorkloadRecovery:
		cluster.workload = &recoveryWorkload{logWorkload: &logWorkload{cluster: cluster}}
		faultDuration = 14 * time.Second
		recoveryTimeout = 60 * time.Second
	case WorkloadFleet, WorkloadEviction, WorkloadGround, WorkloadPipelines:
		fleet := newFleetWorkload(cluster, world.DrawOne(w, 1, 1, 1, 2, 3))
		if kind == WorkloadGround {
			fleet.addGroundCells()
		}
		fleet.demandsMemory, fleet.hasManyPipelines = kind == WorkloadEviction, kind == WorkloadPipelines
		cluster.workload = fleet
		faultDuration = fleetFaultDuration
		recoveryTimeout = 90 * time.Second
	case WorkloadGaps:
		cluster.workload = newGapWorkload(cluster)
		faultDuration = gapLoadDuration
		recoveryTimeout = 7 * time.Minute
	case WorkloadRestores:
		cluster.workload = newRestoreWorkload(cluster)
		faultDuration = gapLoadDuration
		recoveryTimeout = 7 * time.Minute
	case WorkloadContention, WorkloadSaves:
		cluster.workload = newContentionWorkload(cluster, kind == WorkloadSaves)
		faultDuration = contentionLoadDuration
		recoveryTimeout = 3 * time.Minute
	default:
		panic(fmt.Sprintf("unknown workload %q", kind))
	}
	cluster.start()
	injector := &injector{cluster: cluster}
	// These workloads inject their faults themselves.
	if faults := cluster.workload.startLoad(); kind != WorkloadContention && kind != WorkloadSaves && kind != WorkloadRestores && (kind != WorkloadGaps || faults != nil) {
		injector = startInjector(cluster, faults)
	}
	w.RunUntil(faultDuration, nil)

	injector.repairAll()
	cluster.workload.stopLoad()
	findProblem := func() string {
		if problem := cluster.findUnhealthyReplica(); problem != "" {
			return problem
		}
		return cluster.workload.findUnfinishedWork()
	}
	if !w.RunUntil(faultDuration+recoveryTimeout, func() bool { return findProblem() == "" }) && w.Err() == nil {
		cluster.logStatus()
		w.Failf("liveness: %v after the last fault, %s", recoveryTimeout, findProblem())
	}
	return result
}
