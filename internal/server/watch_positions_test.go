package server

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/grpc/codes"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestWatchResumesAfterAnyTaskOfAResponse(t *testing.T) {
	t.Parallel()
	c, request := startTwoShards(t), &umbrav1.WatchTasksRequest{}
	resumeWatch(t, c.tenant, request)
	expected := slices.Concat(c.listRequestIDs(0, 3), c.listRequestIDs(1, 3))
	for index, requestID := range expected {
		require.Value(c.tenant.Submit(t.Context(), requestID, newTestSpec(10, fmt.Sprint("p", index/3))))
	}

	var actual []string
	for len(actual) < len(expected) {
		cursor := request.Cursor
		if commits := resumeWatch(t, c.tenant, request).Commits; len(commits) > 0 {
			request.Cursor = fmt.Sprintf("%s.%d-%d-0", cursor, commits[0].Shard, commits[0].Sequence)
			if task := commits[0].Tasks[0]; task.Decision.Version == 1 {
				actual = append(actual, task.RequestId)
			}
		}
	}

	if slices.Sort(actual); !slices.Equal(actual, slices.Sorted(slices.Values(expected))) {
		t.Errorf("the watches returned %q, expected each of %q once", actual, expected)
	}
	for _, suffix := range []string{".", ".0-1", ".0-1-2x", ".0-1--2", ".99999-1-2"} {
		for _, err := range c.tenant.Watch(t.Context(), &umbrav1.WatchTasksRequest{Cursor: request.Cursor + suffix}) {
			requireCode(t, codes.InvalidArgument, err)
		}
	}
}

func TestPositionsInOneCommitAddUpAcrossItsParts(t *testing.T) {
	_, positions, _ := splitCursor("cursor.0-7-1.0-7-0")
	newPart := func() []*umbrav1.Commit { return []*umbrav1.Commit{{Sequence: 7, Tasks: make([]*umbrav1.Task, 2)}} }

	if commits := positions.omitProcessed(0, newPart(), 6); len(commits) != 0 || positions.formatSuffix() != ".0-7-0" {
		t.Errorf("first part = %v and suffix = %q, expected no commit and .0-7-0", commits, positions.formatSuffix())
	}
	if commits := positions.omitProcessed(0, newPart(), 6); len(commits[0].Tasks) != 1 || positions.formatSuffix() != "" {
		t.Errorf("second part = %v and suffix = %q, expected one task and no suffix", commits, positions.formatSuffix())
	}
}
