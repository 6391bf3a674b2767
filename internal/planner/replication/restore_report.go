package replication

import (
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// The lists of a restore's report are stored in parts that never change, so an addition costs nothing for the earlier names.

// ListReportFields returns the lists of tasks in report.
func ListReportFields(report *umbrav1.RestoreReport) []*[]*umbrav1.TaskName {
	return []*[]*umbrav1.TaskName{&report.LostCheckpoints, &report.EndedTasks, &report.UnknownTasks, &report.NewerCheckpoints, &report.MayRunAgain}
}

// readReportSummary returns the report of the last restore, without the parts of its lists.
func (m *Manager) readReportSummary() *umbrav1.RestoreReport {
	report, _ := MergeRestoreReport([]*ledgerpb.Setting{m.state.Setting(ledger.RestoreReportKey)}) // Only encodeSetting writes it.
	return report
}

// commitReportLists moves the names in report to new parts.
func (m *Manager) commitReportLists(now int64, report *umbrav1.RestoreReport) error {
	for index, field := range ListReportFields(report) {
		for names := range slices.Chunk(*field, restoreChunkRecords) {
			transaction, part := m.committer.NewTransaction(now), &umbrav1.RestoreReport{}
			*ListReportFields(part)[index] = names
			addReportPart(transaction, part)
			if err := m.committer.Commit(transaction); err != nil {
				return err
			}
		}
		*field = nil
	}
	return nil
}

func addReportPart(transaction *ledgerpb.Transaction, part *umbrav1.RestoreReport) {
	transaction.Settings = append(transaction.Settings, encodeSetting(transaction, ledger.RestoreListPrefix+strconv.FormatUint(transaction.Sequence, 10), part))
}

// MergeRestoreReport returns the report that settings hold: its summary, and the parts of its lists.
func MergeRestoreReport(settings []*ledgerpb.Setting) (*umbrav1.RestoreReport, error) {
	report := &umbrav1.RestoreReport{}
	for _, setting := range settings {
		if err := (proto.UnmarshalOptions{Merge: true}).Unmarshal(setting.GetValue(), report); err != nil {
			return nil, err
		}
	}
	isFinished := map[[2]string]bool{}
	for _, name := range slices.Concat(report.EndedTasks, report.LostCheckpoints) {
		isFinished[[2]string{name.Tenant, name.RequestId}] = true
	}
	for _, field := range ListReportFields(report) {
		isListed, listsLiveTasks := map[[2]string]bool{}, field == &report.NewerCheckpoints || field == &report.MayRunAgain
		*field = slices.DeleteFunc(*field, func(name *umbrav1.TaskName) bool {
			key := [2]string{name.Tenant, name.RequestId}
			isRepeated := isListed[key]
			isListed[key] = true
			return isRepeated || listsLiveTasks && isFinished[key]
		})
	}
	return report, nil
}

func toTaskName(task *ledgerpb.Task) *umbrav1.TaskName {
	return &umbrav1.TaskName{Tenant: task.Tenant, RequestId: task.RequestId}
}

func toTimestamp(unixMilliseconds int64) *timestamppb.Timestamp {
	return timestamppb.New(time.UnixMilli(unixMilliseconds))
}

// HasCountersOfBackup reports whether finished is from the backup of the last restore, which has not raised its counters.
func (m *Manager) HasCountersOfBackup(finished *ledgerpb.Task) bool {
	return ledger.HasCountersOfBackup(finished, m.readReportSummary().GetRestoreTime().AsTime().UnixMilli())
}

// ReportRepeatedRequeue makes transaction list task among those that may run again.
func ReportRepeatedRequeue(transaction *ledgerpb.Transaction, task *ledgerpb.Task) {
	addReportPart(transaction, &umbrav1.RestoreReport{MayRunAgain: []*umbrav1.TaskName{toTaskName(task)}})
}
