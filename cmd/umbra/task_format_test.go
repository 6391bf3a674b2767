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
