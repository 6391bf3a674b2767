package evaluator

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

// LostWork is the run time that jobs with state repeat because of failures.
type LostWork struct {
	// Failures holds what the scenario's failures cost, by their kind as in scenario.FailureOptions.
	Failures map[string]Loss `json:"failures"`
	// These are the mean seconds that a running job would have lost at any time in the second half of the run.
	ResetExposureSeconds    float64 `json:"reset_exposure_seconds"`
	CellExposureSeconds     float64 `json:"cell_exposure_seconds"`
	PlatformExposureSeconds float64 `json:"platform_exposure_seconds"`
	// BackplaneUse is the mean share of the backplanes' rate in use.
	BackplaneUse float64 `json:"backplane_use"`
	// WarningLinkUse is the share of its backplane's rate that a failing cell sent until its last job had left.
	WarningLinkUse float64 `json:"warning_link_use"`
}

// Loss is what the jobs on the failed cells lost. After a warning, those that had left count too.
type Loss struct {
	JobCount    int     `json:"job_count"`
	MeanSeconds float64 `json:"mean_seconds"`
	// SavedShare is the share of the jobs that lost nothing.
	SavedShare float64 `json:"saved_share"`
}

// victim is an instance that a failure has ended. savedWork is what its successor resumes from.
type victim struct {
	kind                       string
	epoch                      uint64
	power, workDone, savedWork int64
}

type lossStatistics struct {
	victims []*victim
	// unrecovered holds, by task id, the victims whose successor has not saved a version yet.
	unrecovered map[uint64]*victim
	// departedCount counts the jobs that left a cell during its warning.
	departedCount                                                 int
	resetExposure, cellExposure, platformExposure, warningLinkUse mean
}

func (s *lossStatistics) addVictims(now int64, kind string, tasks []*ledgerpb.Task) {
	for _, task := range tasks {
		added := &victim{kind, task.Epoch, task.Spec.Power, ledger.EstimateWorkDone(task, now), ledger.GetResumePoint(task).GetWorkDone()}
		s.victims = append(s.victims, added)
		s.unrecovered[task.Id] = added
	}
}

// observeTask follows the resume point of a victim. One that never runs again has lost all of its work.
func (s *lossStatistics) observeTask(task *ledgerpb.Task) {
	found := s.unrecovered[task.Id]
	switch {
	case found == nil:
	case task.Status == ledgerpb.Status_STATUS_REJECTED || task.Status == ledgerpb.Status_STATUS_FAILED:
		found.savedWork = 0
	case ledger.IsFinished(task) || ledger.GetLastVersion(task).GetEpoch() > found.epoch:
		delete(s.unrecovered, task.Id)
	default:
		found.savedWork = ledger.GetResumePoint(task).GetWorkDone()
	}
}

func (s *lossStatistics) observeExposure(now int64, task *ledgerpb.Task) {
	getSeconds := func(saved *ledgerpb.Checkpoint) float64 {
		return float64(ledger.ComputeUnsavedTime(task, saved, now)) / 1000
	}
	s.resetExposure.add(getSeconds(ledger.GetResumePoint(task)), 1)
	s.cellExposure.add(getSeconds(ledger.FindOffCellCheckpoint(task)), 1)
	s.platformExposure.add(getSeconds(ledger.FindOffPlatformCheckpoint(task)), 1)
}

func (s *lossStatistics) summarize(backplaneUse float64) LostWork {
	totals := map[string]Loss{}
	if s.departedCount > 0 {
		totals[scenario.FailureWarn] = Loss{JobCount: s.departedCount, SavedShare: float64(s.departedCount)}
	}
	for _, lost := range s.victims {
		total := totals[lost.kind]
		total.JobCount++
		total.MeanSeconds += float64(max(0, lost.workDone-lost.savedWork)/lost.power) / 1000
		if lost.savedWork >= lost.workDone {
			total.SavedShare++
		}
		totals[lost.kind] = total
	}
	for kind, total := range totals {
		totals[kind] = Loss{total.JobCount, total.MeanSeconds / float64(total.JobCount), total.SavedShare / float64(total.JobCount)}
	}
	return LostWork{
		Failures: totals, BackplaneUse: backplaneUse, WarningLinkUse: s.warningLinkUse.getValue(),
		ResetExposureSeconds: s.resetExposure.getValue(), CellExposureSeconds: s.cellExposure.getValue(), PlatformExposureSeconds: s.platformExposure.getValue(),
	}
}
