package main

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

func TestResultWithoutStateIsNotShownAsACheckpoint(t *testing.T) {
	for stateDigest, expectedPrefix := range map[string]string{"": "none; the logs", "ab": "1, committed"} {
		task := &umbrav1.Task{
			State:      umbrav1.TaskState_TASK_STATE_FAILED,
			Checkpoint: &umbrav1.Checkpoint{Sequence: 1, CommittedAt: timestamppb.Now(), Holders: []string{"p0-c0"}, StateDigest: stateDigest},
		}
		if actual := describeCheckpoint(task, time.Now()); !strings.HasPrefix(actual, expectedPrefix) {
			t.Errorf("description = %q, expected the prefix %q", actual, expectedPrefix)
		}
	}
}

func TestDispatchIsShownOnlyBeforeItsStart(t *testing.T) {
	now := time.Now()
	for offset, expected := range map[time.Duration]bool{time.Minute: true, -time.Minute: false} {
		task := &umbrav1.Task{StartedAt: timestamppb.New(now.Add(-time.Hour)), Dispatch: &umbrav1.Dispatch{Start: timestamppb.New(now.Add(offset))}}
		var output strings.Builder
		rows := newTable(&output)
		addTaskDetails(rows, task, now)
		if err := rows.flush(); err != nil || strings.Contains(output.String(), "Dispatched for") != expected {
			t.Errorf("details = %q, error %v, expected the dispatch to be shown: %t", &output, err, expected)
		}
	}
}
