package history

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestWriterWaitsForTheEventsThatCommitsRequire(t *testing.T) {
	key, version := TaskKey{RequestID: "job"}, Version{Epoch: 1, Sequence: 1}
	newCommit := func(at time.Duration, state string, checkpoint Checkpoint) Record {
		task := TaskRecord{TaskKey: key, Status: Status{State: state, Cell: "source", Epoch: 1}, Checkpoint: checkpoint}
		return Record{Commit: &Commit{Position: Position{Time: at, Received: at}, Tasks: []TaskRecord{task}}}
	}
	newEvent := func(kind, cell string, at time.Duration) Record {
		return Record{JobEvents: []JobEvent{{TaskKey: key, Version: version, Kind: kind, Cell: cell, Time: at}}}
	}
	const commitTime, lateDelay = 2 * time.Second, 8 * time.Second
	start := newCommit(time.Second, StateRunning, Checkpoint{})
	success := newCommit(commitTime, StateSucceeded, Checkpoint{Version: version, Holders: []string{"holder"}, NewOutputs: []Output{{Name: "result"}}})
	exit, verified := newEvent(JobExited, "source", commitTime), newEvent(JobCopyVerified, "holder", commitTime)
	kill := Record{Fault: &Fault{Nodes: []string{"source"}, IsRestart: true, Interval: Interval{commitTime, commitTime}}}
	for name, test := range map[string]struct {
		records, lateRecords []Record
		expectedWait         time.Duration
	}{
		"events precede the commit":     {records: []Record{exit, verified, start, success}},
		"exit is late":                  {[]Record{start, success, verified}, []Record{exit}, lateDelay},
		"verification is late":          {[]Record{start, exit, success}, []Record{verified}, lateDelay},
		"exit never arrives":            {records: []Record{start, success, verified}, expectedWait: evidenceTimeout},
		"cell was killed":               {records: []Record{start, success, verified, kill}},
		"cell sent a later event first": {records: []Record{start, success, verified, newEvent(JobCopyReleased, "source", time.Minute)}},
	} {
		synctest.Test(t, func(t *testing.T) {
			writer := &Writer{records: make(chan Record, 8), evidence: newEvidenceTracker()}
			for _, record := range test.records {
				writer.Write(record)
			}
			for _, record := range test.lateRecords {
				time.AfterFunc(lateDelay-time.Millisecond, func() { writer.Write(record) })
			}
			startTime := time.Now()
			err := writer.WaitForEvidence(t.Context(), commitTime)
			namesCell := err != nil && strings.Contains(err.Error(), "source")
			if waited := time.Since(startTime); waited != test.expectedWait || namesCell != (waited == evidenceTimeout) {
				t.Errorf("%s: waited %v with the error %v, expected %v", name, waited, err, test.expectedWait)
			}
		})
	}
}
