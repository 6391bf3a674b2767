package agent

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/base/durable"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	exitLogName   = "exits.log"
	exitLogMagic  = "umbra exits "
	exitLogHeader = exitLogMagic + "1\n"
	// exitRecordHeaderSize covers a record's length and its CRC-32.
	exitRecordHeaderSize = 8
	// exitSaveDelay exceeds the time in which the ledger normally accepts an exit.
	exitSaveDelay = 100 * time.Millisecond
	// The log is rewritten once it has minObsoleteExits more obsolete records than live ones.
	minObsoleteExits = 1024
)

// exitLog keeps the exits that the ledger has not accepted, for all the cells of
// a process, so that a job that ends during an outage is credited after a restart.
// A job's record also has its last recovery point out of contact, and its claim.
//
// An exit is written only if it is still pending after exitSaveDelay, so a
// connected agent hardly ever syncs. Losing a record is safe, since the job then
// resumes from its checkpoint, and so is keeping an obsolete one, since the
// ledger checks its epoch.
type exitLog struct {
	path string
	disk checkpoint.DiskFaults
	sync durable.Syncer
	// due fires once the oldest unwritten exit may be exitSaveDelay old. It is stopped while no exit is pending.
	due *time.Timer

	mutex    sync.Mutex
	isDueSet bool
	pending  map[exitKey]pendingExit
	// recordCount counts the records in the file, and is -1 if the file must be rewritten.
	// flushMutex guards it and the file.
	recordCount int
	flushMutex  sync.Mutex
}

type exitKey struct {
	cell   string
	taskID uint64
}

type pendingExit struct {
	exit      *ledgerpb.ExitReport
	savedAt   time.Time
	isWritten bool
}

func openExitLog(directory string, disk checkpoint.DiskFaults) (*exitLog, error) {
	l := &exitLog{
		path: filepath.Join(directory, exitLogName), disk: disk, sync: (*os.File).Sync, due: time.NewTimer(exitSaveDelay),
		pending: map[exitKey]pendingExit{}, recordCount: -1,
	}
	encoded, err := os.ReadFile(l.path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	reports, err := decodeExitLog(encoded)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", l.path, err)
	}
	for _, report := range reports {
		exit := report.GetExit()
		l.pending[exitKey{report.Cell, exit.Instance.TaskId}] = pendingExit{exit: exit, isWritten: true}
	}
	return l, nil
}

// decodeExitLog returns the records that precede the first damaged one.
func decodeExitLog(encoded []byte) ([]*ledgerpb.Report, error) {
	records, hasHeader := bytes.CutPrefix(encoded, []byte(exitLogHeader))
	if !hasHeader {
		if line, _, isComplete := bytes.Cut(encoded, []byte("\n")); isComplete && bytes.HasPrefix(line, []byte(exitLogMagic)) {
			return nil, fmt.Errorf("format is %.40q, expected %q", line, exitLogHeader[:len(exitLogHeader)-1])
		}
		return nil, nil
	}
	var reports []*ledgerpb.Report
	for len(records) >= exitRecordHeaderSize {
		size, checksum := int(binary.BigEndian.Uint32(records)), binary.BigEndian.Uint32(records[4:])
		records = records[exitRecordHeaderSize:]
		report := &ledgerpb.Report{}
		if size > len(records) || crc32.ChecksumIEEE(records[:size]) != checksum ||
			proto.Unmarshal(records[:size], report) != nil || report.GetExit().GetInstance() == nil {
			break
		}
		reports, records = append(reports, report), records[size:]
	}
	return reports, nil
}

func (l *exitLog) groupByCell() map[string][]*ledgerpb.ExitReport {
	exits := map[string][]*ledgerpb.ExitReport{}
	for key, entry := range l.pending {
		exits[key.cell] = append(exits[key.cell], entry.exit)
	}
	return exits
}

func (l *exitLog) saveExit(cell string, exit *ledgerpb.ExitReport) {
	entry := pendingExit{exit: exit, savedAt: time.Now()}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pending[exitKey{cell, exit.Instance.TaskId}] = entry
	l.scheduleFlushLocked()
}

func (l *exitLog) scheduleFlushLocked() {
	if !l.isDueSet {
		l.isDueSet = true
		l.due.Reset(exitSaveDelay)
	}
}

func (l *exitLog) forgetExit(cell string, taskID uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.pending, exitKey{cell, taskID})
	if len(l.pending) == 0 {
		l.isDueSet = false
		l.due.Stop()
	}
}

func (l *exitLog) run(ctx context.Context, logger *slog.Logger) {
	for {
		select {
		case <-l.due.C:
		case <-ctx.Done():
			return
		}
		if err := l.flush(exitSaveDelay); err != nil {
			logger.Warn("save exits", "error", err)
			l.due.Reset(10 * exitSaveDelay)
		}
	}
}

// flush makes durable the exits that have been pending for minAge.
func (l *exitLog) flush(minAge time.Duration) error {
	l.flushMutex.Lock()
	defer l.flushMutex.Unlock()
	reports, isRewrite := l.takeUnwritten(minAge)
	if len(reports) == 0 {
		return nil
	}
	recordCount := l.recordCount
	l.recordCount = -1 // A failed write may leave a torn record.
	var encoded []byte
	for _, report := range reports {
		record, err := proto.Marshal(report)
		if err != nil {
			return err
		}
		encoded = binary.BigEndian.AppendUint32(encoded, uint32(len(record)))
		encoded = append(binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(record)), record...)
	}
	if err := l.disk.CheckWrite(); err != nil {
		return err
	}
	l.disk.DelaySync()
	var err error
	if isRewrite {
		recordCount, err = 0, l.sync.WriteFile(l.path, append([]byte(exitLogHeader), encoded...), 0o600)
	} else {
		err = l.appendAndSync(encoded)
	}
	if err == nil {
		l.recordCount = recordCount + len(reports)
	}
	return err
}

// takeUnwritten returns the records to append or, if isRewrite, those of a new file.
func (l *exitLog) takeUnwritten(minAge time.Duration) (reports []*ledgerpb.Report, isRewrite bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isDueSet = false
	isRewrite = l.recordCount < 0 || l.recordCount > 2*len(l.pending)+minObsoleteExits
	now := time.Now()
	for _, entry := range l.pending {
		if isRewrite && now.Sub(entry.savedAt) >= minAge {
			minAge = 0 // A new file without a recent record would also lack the point or claim that the old file has for its task.
			break
		}
	}
	for key, entry := range l.pending {
		if now.Sub(entry.savedAt) < minAge {
			l.scheduleFlushLocked()
		} else if isRewrite || !entry.isWritten {
			entry.isWritten = true
			l.pending[key] = entry
			reports = append(reports, &ledgerpb.Report{Cell: key.cell, Kind: &ledgerpb.Report_Exit{Exit: entry.exit}})
		}
	}
	return reports, isRewrite
}

func (l *exitLog) appendAndSync(data []byte) error {
	file, err := os.OpenFile(l.path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, l.sync(file), file.Close())
}
