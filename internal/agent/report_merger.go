package agent

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// maxSlowCopyReports bounds a cell's unanswered reports of slow copies. Behind a slow link it may have hundreds of results that each send one.
const maxSlowCopyReports = 16

// reportSubject identifies the reports that a cell repeats about one task until its schedule shows their effect.
type reportSubject struct {
	cell, kind, failedCell string
	id                     uint64
}

type reportID struct {
	cell   string
	number uint64
}

// unansweredReport is the last distinct report of a subject.
type unansweredReport struct {
	subject reportSubject
	report  *ledgerpb.Report
	// lastNumber is the number of its last repetition, whose result the cell awaits.
	lastNumber uint64
	// successor, if not nil, is the newest progress since.
	successor *agentpb.NumberedReport
}

// reportMerger sends no repetition of a report that the leader has yet to answer. A stream loses nothing, so the
// repetition would only lengthen the leader's queue, and more so the longer that is. The zero value is that of a new stream.
type reportMerger struct {
	bySubject map[reportSubject]*unansweredReport
	byID      map[reportID]*unansweredReport
	// slowCopies holds, by cell, the unanswered reports of slow copies in order. Only the first maxSlowCopyReports have been sent.
	slowCopies map[string][]*agentpb.NumberedReport
}

// getReportSubject returns false for a kind of report that is not repeated for each task.
func getReportSubject(report *ledgerpb.Report) (_ reportSubject, isRepeated bool) {
	subject := reportSubject{cell: report.Cell}
	var instance *ledgerpb.Instance
	switch kind := report.Kind.(type) {
	case *ledgerpb.Report_ReplicaFailure:
		subject.kind, subject.id, subject.failedCell = "replica_failure", kind.ReplicaFailure.ObjectId, kind.ReplicaFailure.FailedCell
		return subject, true
	case *ledgerpb.Report_Progress:
		subject.kind, instance = "progress", kind.Progress.Instance
	case *ledgerpb.Report_Checkpoint:
		subject.kind, instance = "checkpoint", kind.Checkpoint.Instance
	case *ledgerpb.Report_Exit:
		subject.kind, instance = "exit", kind.Exit.Instance
	case *ledgerpb.Report_JobEnd:
		subject.kind, instance = "job_end", kind.JobEnd.Instance
	case *ledgerpb.Report_Stop:
		subject.kind, instance = "stop", kind.Stop.Instance
	case *ledgerpb.Report_RestoreWait:
		subject.kind, instance = "restore_wait", kind.RestoreWait.Instance
	case *ledgerpb.Report_MoveProgress:
		subject.kind, instance = "move_progress", kind.MoveProgress.Instance
	case *ledgerpb.Report_MoveFailure:
		subject.kind, instance = "move_failure", kind.MoveFailure.Instance
	}
	subject.id = instance.GetTaskId()
	return subject, instance != nil
}

// addReport reports whether numbered must be sent now.
func (m *reportMerger) addReport(numbered *agentpb.NumberedReport) bool {
	subject, isRepeated := getReportSubject(numbered.Report)
	if !isRepeated {
		return true
	}
	switch earlier := m.bySubject[subject]; {
	case earlier != nil && numbered.Report.GetProgress() != nil:
		earlier.successor = numbered
		return false
	case earlier != nil && proto.Equal(earlier.report, numbered.Report):
		earlier.lastNumber = numbered.Number
		return false
	case m.byID == nil:
		m.bySubject, m.byID = map[reportSubject]*unansweredReport{}, map[reportID]*unansweredReport{}
		m.slowCopies = map[string][]*agentpb.NumberedReport{}
	}
	added := &unansweredReport{subject: subject, report: numbered.Report, lastNumber: numbered.Number}
	m.bySubject[subject], m.byID[reportID{subject.cell, numbered.Number}] = added, added
	if !isSlowCopy(numbered.Report) {
		return true
	}
	m.slowCopies[subject.cell] = append(m.slowCopies[subject.cell], numbered)
	return len(m.slowCopies[subject.cell]) <= maxSlowCopyReports
}

func isSlowCopy(report *ledgerpb.Report) bool {
	return report.GetReplicaFailure() != nil && report.GetReplicaFailure().FailedCell == ""
}

// recordResult gives result the number that its cell awaits. It returns a report that must be sent now, or nil.
func (m *reportMerger) recordResult(result *agentpb.ReportResult) *agentpb.NumberedReport {
	id := reportID{result.Cell, result.Number}
	answered := m.byID[id]
	if answered == nil {
		return nil
	}
	delete(m.byID, id)
	if m.bySubject[answered.subject] == answered {
		delete(m.bySubject, answered.subject)
	}
	result.Number = answered.lastNumber
	if isSlowCopy(answered.report) {
		reports := slices.DeleteFunc(m.slowCopies[id.cell], func(other *agentpb.NumberedReport) bool { return other.Number == id.number })
		if m.slowCopies[id.cell] = reports; len(reports) >= maxSlowCopyReports {
			return reports[maxSlowCopyReports-1]
		}
	} else if answered.successor != nil && m.addReport(answered.successor) {
		return answered.successor
	}
	return nil
}

func (s *session) queueReport(number uint64, report *ledgerpb.Report) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if numbered := (&agentpb.NumberedReport{Number: number, Report: report}); s.merger.addReport(numbered) {
		s.reports = append(s.reports, numbered)
		s.queued.Notify()
	}
}

// recordResults precedes the updates that came with results, since those may call for the same reports again.
func (s *session) recordResults(results []*agentpb.ReportResult) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, result := range results {
		if next := s.merger.recordResult(result); next != nil {
			s.reports = append(s.reports, next)
			s.queued.Notify()
		}
	}
}
