package core

import (
	"fmt"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	// The disk is probed once it has been busy for firstProbeDelay, and every busyProbeInterval after that.
	firstProbeDelay   = 1_000
	busyProbeInterval = 3_000
	// suspectProbeInterval separates the probes while one has failed, or the disk is faulty.
	suspectProbeInterval = 500
	// A probe that takes probeTimeout shows a fault. One that takes over healthyProbeTime shows no recovery.
	probeTimeout     = 3_000
	healthyProbeTime = 1_500
	// Peers stop waiting for a cell whose probe has taken stallTimeout, as for one that is silent. A disk that is only slow still receives.
	stallTimeout = 10_000
	// So many consecutive probes must fail for a fault, and pass for a recovery.
	faultProbeCount    = 2
	recoveryProbeCount = 4

	diskReportInterval = 1_000
)

// diskWatchdog checks the cell's disk with a small synced write, which unlike other operations has a known cost and
// waits for no peer. It probes only while operations last or fail, so a healthy, idle cell never does.
type diskWatchdog struct {
	// operationCount counts the operations in progress that write to the disk.
	operationCount int
	// isSuspect is set if an operation has failed since the last probe ended, at lastProbeAt.
	isSuspect   bool
	lastProbeAt int64
	// probeAt is the start of the next probe, or Never.
	probeAt int64
	// While isProbing, the probe's duration counts from probeStartedAt.
	isProbing      bool
	probeStartedAt int64
	// failureCount and successCount count consecutive probes.
	failureCount, successCount int

	// fault is empty while the disk works. Before isKnown, the cell's record decides.
	fault                       string
	isKnown, isRecordedAsFaulty bool
	reportAt                    int64
}

// observeRecord notes what the ledger holds. A new process must prove that a fault of its predecessor has ended.
func (d *diskWatchdog) observeRecord(record *ledgerpb.Cell) {
	d.isRecordedAsFaulty, d.reportAt = ledger.HasDiskFault(record), 0
	if !d.isKnown && d.isRecordedAsFaulty {
		d.fault, d.successCount = record.Quarantine.Reason, 0
	}
	d.isKnown = true
}

// startOperation begins an operation under the watchdog.
func (c *Cell) startOperation(operation *Operation) {
	if operation.Kind != OperationReplicate && operation.Kind != OperationOffer {
		c.disk.operationCount++
	}
	c.effects.StartOperation(operation)
}

// observeCompletion has the disk probed at once after a failure that it may have caused.
func (d *diskWatchdog) observeCompletion(operation *Operation, result Result) {
	if operation.Kind == OperationReplicate || operation.Kind == OperationOffer || operation.Kind == OperationProbe || operation.Kind == OperationAwaitStaging {
		return
	}
	d.operationCount--
	if result.Status == StatusFailed || result.Status == StatusDiskAtFault {
		d.isSuspect = true
	}
}

// SuspectDisk records that a push has failed, which the cell's disk may have caused.
func (c *Cell) SuspectDisk() { c.disk.isSuspect = true }

// ExtendProbe gives the probe in progress more time, because that much earlier data may precede its sync.
func (c *Cell) ExtendProbe(duration int64) { c.disk.probeStartedAt += duration }

// CheckDiskProgress returns an error if the probe in progress has taken stallTimeout at now.
func (c *Cell) CheckDiskProgress(now int64) error {
	if c.disk.isProbing && now >= c.disk.probeStartedAt+stallTimeout {
		return fmt.Errorf("the disk has not completed a sync within %d ms", stallTimeout)
	}
	return nil
}

func (c *Cell) completeProbe(result Result) {
	d := &c.disk
	d.isProbing, d.isSuspect = false, false
	d.lastProbeAt, d.probeAt = c.now, c.now+busyProbeInterval
	switch {
	case result.Status != StatusOK:
		d.successCount = 0
		d.failureCount++
		if d.failureCount >= faultProbeCount {
			d.fault = SanitizeMessage("the disk fails its probe: " + result.Message)
		}
	case c.now-d.probeStartedAt > healthyProbeTime:
		d.failureCount, d.successCount = 0, 0
	default:
		d.failureCount = 0
		d.successCount++
		if d.successCount >= recoveryProbeCount {
			d.fault = ""
		}
	}
}

// watchDisk starts a probe that is due, and reports a status that the record lacks. It returns when to call it again.
func (c *Cell) watchDisk() (wakeAt int64) {
	return min(c.advanceProbe(), c.reportDiskStatus())
}

func (c *Cell) advanceProbe() (wakeAt int64) {
	d := &c.disk
	switch {
	case d.isProbing && c.now < d.probeStartedAt+probeTimeout:
		return d.probeStartedAt + probeTimeout
	case d.isProbing:
		d.fault, d.successCount = fmt.Sprintf("the disk has not completed a sync within %d ms", probeTimeout), 0
		return Never
	case d.isSuspect || d.fault != "" || d.failureCount > 0:
		d.probeAt = d.lastProbeAt + suspectProbeInterval
	case d.operationCount+c.store.receptionCount == 0:
		d.probeAt = Never
	case d.probeAt == Never:
		d.probeAt = c.now + firstProbeDelay
	}
	if c.now < d.probeAt {
		return d.probeAt
	}
	d.isProbing, d.probeStartedAt = true, c.now
	c.effects.StartOperation(&Operation{Kind: OperationProbe})
	return c.now + probeTimeout
}

func (c *Cell) reportDiskStatus() (wakeAt int64) {
	d := &c.disk
	if d.isRecordedAsFaulty == (d.fault != "") || !c.isSynchronized {
		return Never
	}
	if c.now >= d.reportAt {
		c.sendReport(&ledgerpb.Report{Kind: &ledgerpb.Report_Disk{Disk: &ledgerpb.DiskReport{Fault: d.fault}}})
		d.reportAt = c.now + diskReportInterval
	}
	return d.reportAt
}
