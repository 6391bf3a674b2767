package history

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// GracePeriod is how long a limit must be in force before P2 binds, and how
	// long the ledger has to catch up once its quorum returns.
	GracePeriod = 5 * time.Second
	// clockTolerance is the disagreement allowed between the clocks of two machines.
	clockTolerance = time.Second
	// compressedBytesPerPartition makes a partition about 50 MB in memory.
	compressedBytesPerPartition = 4 << 20
)

// Run is what a history says about the whole run.
type Run struct {
	Header
	End          End
	Faults       []Fault
	Publications []Publication
	// Outages lists, for each shard, when the injected faults left it without a quorum.
	Outages [][]Interval

	faultsByNode map[string][]Fault
	limits       map[string]Curve
	health       healthIndex
}

func (r *Run) addFault(fault Fault) {
	r.Faults = append(r.Faults, fault)
	for _, node := range fault.Nodes {
		r.faultsByNode[node] = append(r.faultsByNode[node], fault)
	}
}

// Observer receives the checker's view of the history. Its methods are called
// one at a time: ObserveRun, then ObserveTask for each task that the run
// submitted, then ObserveCell for each cell.
type Observer interface {
	ObserveRun(*Run)
	ObserveTask(*Task)
	ObserveCell(*Cell)
}

// Result is the verdict on a history.
type Result struct {
	// Violations and Anomalies list the earliest findings of each rule.
	Violations []Finding `json:"violations"`
	Anomalies  []Finding `json:"anomalies"`
	// FindingCounts counts all findings.
	FindingCounts map[Rule]int `json:"finding_counts"`
	Checked       Coverage     `json:"checked"`
}

// Coverage counts the evidence that was checked.
type Coverage struct {
	Calls            int `json:"calls"`
	Commits          int `json:"commits"`
	WitnessedCommits int `json:"witnessed_commits"`
	MeterSamples     int `json:"meter_samples"`
	JobEvents        int `json:"job_events"`
}

// checker works in three passes, none of which holds the whole history. The
// first splits the records into partitions by task, by cell and by commit
// sequence. The second checks each task against everything recorded about it,
// and adds the task's reservations to its cells' partitions. The third checks each cell.
type checker struct {
	run      Run
	coverage Coverage
	findings findingList
	// lastCommits holds each shard's latest position during the first pass.
	lastCommits map[uint32]Position

	tasks     partitionSet[taskItem]
	cells     partitionSet[cellItem]
	witnesses partitionSet[witnessItem]

	observerMutex sync.Mutex
	observer      Observer
}

// Check checks the history at path. observer may be nil. An error means that
// the file is unreadable, not that a promise was violated.
func Check(path string, observer Observer) (*Result, error) {
	c := &checker{
		run:         Run{faultsByNode: map[string][]Fault{}, limits: map[string]Curve{}},
		findings:    findingList{counts: map[Rule]int{}, byRule: map[Rule][]Finding{}},
		lastCommits: map[uint32]Position{}, observer: observer,
	}
	defer func() { c.tasks.close(); c.cells.close(); c.witnesses.close() }()
	if err := c.splitFile(path); err != nil {
		return nil, fmt.Errorf("read history %s: %w", path, err)
	}
	c.checkRun()
	c.notifyObserver(func() { observer.ObserveRun(&c.run) })
	err := errors.Join(c.witnesses.visitPartitions(c.checkWitnesses),
		c.tasks.visitPartitions(c.checkTasks), c.cells.visitPartitions(c.checkCells))
	if err != nil {
		return nil, fmt.Errorf("check history %s: %w", path, err)
	}
	result := &Result{FindingCounts: c.findings.counts, Checked: c.coverage}
	result.Violations, result.Anomalies = c.findings.splitFindings()
	return result, nil
}

func (c *checker) notifyObserver(notify func()) {
	if c.observer != nil {
		c.observerMutex.Lock()
		defer c.observerMutex.Unlock()
		notify()
	}
}

func (c *checker) splitFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	directory, count := filepath.Dir(path), int(info.Size()/compressedBytesPerPartition)+1
	if err := errors.Join(c.tasks.create(directory, count), c.cells.create(directory, count), c.witnesses.create(directory, count)); err != nil {
		return err
	}
	return readRecords(file, c.splitRecord)
}

func (c *checker) addTaskItem(key TaskKey, item *taskItem) {
	c.tasks.add(xxhash.Sum64String(key.Tenant)^xxhash.Sum64String(key.RequestID), item)
}

func (c *checker) addCellItem(item *cellItem) { c.cells.add(xxhash.Sum64String(item.Cell), item) }

func (c *checker) splitRecord(record *Record) error {
	if record.Header != nil {
		c.run.Header = *record.Header
	}
	if record.End != nil {
		c.run.End = *record.End
	}
	if call := record.Call; call != nil {
		if call.Method == MethodSubmit && call.Request == nil {
			return errors.New("a submit call has no request")
		}
		c.coverage.Calls++
		c.addTaskItem(call.TaskKey, &taskItem{Call: call})
	}
	if record.Commit != nil {
		c.splitCommit(record.Commit)
	}
	if record.Fault != nil {
		c.run.addFault(*record.Fault)
	}
	if record.Limits != nil {
		for _, cell := range record.Limits.Cells {
			c.run.limits[cell] = record.Limits.Curve
			c.addCellItem(&cellItem{Cell: cell})
		}
	}
	c.splitObservations(record)
	return c.splitWitness(record.Witness)
}

func (c *checker) splitObservations(record *Record) {
	c.run.Publications = append(c.run.Publications, record.Publications...)
	c.coverage.MeterSamples += len(record.Meters)
	c.coverage.JobEvents += len(record.JobEvents)
	for _, meter := range record.Meters {
		c.addCellItem(&cellItem{Cell: meter.Cell, Meter: &meter})
	}
	for _, transfer := range record.Transfers {
		c.addCellItem(&cellItem{Cell: transfer.Source, Transfer: &transfer})
	}
	for _, event := range record.JobEvents {
		c.addTaskItem(event.TaskKey, &taskItem{Event: &event})
	}
}

func (c *checker) splitCommit(commit *Commit) {
	c.coverage.Commits++
	if last := c.lastCommits[commit.Shard]; last.Sequence > 0 && commit.Time < last.Time {
		c.findings.add(RuleLedgerTime, commit.Received, formatShard(commit.Shard),
			"sequence %d has ledger time %v, before the %v of sequence %d", commit.Sequence, commit.Time, last.Time, last.Sequence)
	}
	if commit.Time > commit.Received+clockTolerance {
		c.findings.add(RuleLedgerTime, commit.Received, formatShard(commit.Shard),
			"sequence %d has ledger time %v, which is %v in the future", commit.Sequence, commit.Time, commit.Time-commit.Received)
	}
	c.lastCommits[commit.Shard] = commit.Position
	for _, task := range commit.Tasks {
		c.addTaskItem(task.TaskKey, &taskItem{Revision: &Revision{commit.Position, task}})
		c.splitDependencies(commit.Position, &task)
	}
	for _, cell := range commit.Cells {
		c.run.health.addRecord(commit.Position, cell)
		c.addCellItem(&cellItem{Cell: cell.Name, Version: &CellVersion{commit.Position, cell}})
	}
}

// checkRun applies the rules that concern no single task or cell.
func (c *checker) checkRun() {
	run := &c.run
	for _, message := range run.End.Errors {
		c.findings.add(RuleIncompleteHistory, run.End.Time, "run", "%s", message)
	}
	for _, message := range run.End.Crashes {
		c.findings.add(RuleProcessCrash, run.End.Time, "run", "%s", message)
	}
	var allOutages []Interval
	for _, servers := range run.Shards {
		outages := computeOutages(servers, run.faultsByNode)
		run.Outages, allOutages = append(run.Outages, outages), append(allOutages, outages...)
	}
	for _, publication := range run.Publications {
		// The history cannot list an outage that ended before its own start.
		if publication.Committed > extendPastOutages(run.addGroundGaps(allOutages, publication.FirstCell), max(0, publication.Sent)+GracePeriod) {
			c.findings.add(RuleLatePublication, publication.Sent, "simulator", "a publication for %d cells took %v to commit",
				publication.CellCount, publication.Committed-publication.Sent)
		}
	}
}

func formatShard(shard uint32) string { return fmt.Sprintf("shard %d", shard) }
