package agent

import (
	"slices"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func expectQueuedReports(t *testing.T, s *session, expectedNumbers ...uint64) {
	t.Helper()
	var numbers []uint64
	for _, numbered := range s.reports {
		numbers = append(numbers, numbered.Number)
	}
	if s.reports = nil; !slices.Equal(numbers, expectedNumbers) {
		t.Errorf("numbers of the queued reports = %v, expected %v", numbers, expectedNumbers)
	}
}

func TestRepetitionOfAnUnansweredReportGetsItsResult(t *testing.T) {
	s := &session{queued: wait.NewSignal()}
	newExit := func(cell string, taskID uint64, exitCode int32) *pb.Report {
		return &pb.Report{Cell: cell, Kind: &pb.Report_Exit{Exit: &pb.ExitReport{Instance: &pb.Instance{TaskId: taskID}, ExitCode: exitCode}}}
	}
	slowCopy := &pb.Report{Cell: "a", Kind: &pb.Report_ReplicaFailure{ReplicaFailure: &pb.ReplicaFailureReport{ObjectId: 1}}}
	disk := &pb.Report{Cell: "a", Kind: &pb.Report_Disk{Disk: &pb.DiskReport{}}}
	for index, report := range []*pb.Report{newExit("a", 1, 0), newExit("a", 1, 0), newExit("a", 2, 0), newExit("b", 1, 0), newExit("a", 2, 1), slowCopy, slowCopy, disk, disk} {
		s.queueReport(uint64(index+1), report)
	}
	expectQueuedReports(t, s, 1, 3, 4, 5, 6, 8, 9)

	results := []*agentpb.ReportResult{{Cell: "a", Number: 1}, {Cell: "a", Number: 3}}
	s.recordResults(results)

	if results[0].Number != 2 || results[1].Number != 3 {
		t.Errorf("results = %v, expected the numbers 2 and 3", results)
	}
	s.queueReport(10, newExit("a", 1, 0))
	s.queueReport(11, newExit("a", 2, 1))
	expectQueuedReports(t, s, 10)
}

func TestNewestProgressFollowsTheResultOfTheLast(t *testing.T) {
	s := &session{queued: wait.NewSignal()}
	for number := range uint64(4) {
		s.queueReport(number+1, &pb.Report{Cell: "a", Kind: &pb.Report_Progress{Progress: &pb.ProgressReport{Instance: &pb.Instance{TaskId: 1}, WorkDone: int64(number)}}})
	}
	expectQueuedReports(t, s, 1)
	s.recordResults([]*agentpb.ReportResult{{Cell: "a", Number: 1}})
	expectQueuedReports(t, s, 4)
	s.recordResults([]*agentpb.ReportResult{{Cell: "a", Number: 4}})
	expectQueuedReports(t, s)
}

func TestReportsOfSlowCopiesWaitBeyondTheLimitOfTheirCell(t *testing.T) {
	s := &session{queued: wait.NewSignal()}
	reportCopy := func(cell string, number, objectID uint64, failedCell string) {
		s.queueReport(number, &pb.Report{Cell: cell, Kind: &pb.Report_ReplicaFailure{ReplicaFailure: &pb.ReplicaFailureReport{ObjectId: objectID, FailedCell: failedCell}}})
	}
	for number := range uint64(maxSlowCopyReports) {
		reportCopy("a", number, number, "")
	}
	s.reports = nil
	reportCopy("a", 100, 100, "")
	reportCopy("a", 101, 101, "")
	reportCopy("a", 102, 100, "")
	reportCopy("a", 103, 100, "c")
	reportCopy("b", 104, 100, "")
	expectQueuedReports(t, s, 103, 104)

	s.recordResults([]*agentpb.ReportResult{{Cell: "a", Number: 103}, {Cell: "a", Number: 5}})
	expectQueuedReports(t, s, 100)
	s.recordResults([]*agentpb.ReportResult{{Cell: "a", Number: 100}, {Cell: "a", Number: 0}})
	expectQueuedReports(t, s, 101)
}
