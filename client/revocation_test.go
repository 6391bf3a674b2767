package client

import (
	"context"
	"errors"
	"slices"
	"testing"

	"google.golang.org/grpc/metadata"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
)

type directoryService struct {
	currentClusterService
	revision uint64
}

func (s directoryService) ListRevokedServers(context.Context, *umbrav1.ListRevokedServersRequest) (*umbrav1.ListRevokedServersResponse, error) {
	return &umbrav1.ListRevokedServersResponse{DirectoryRevision: s.revision}, nil
}

func TestCallHasTheHighestDirectoryRevisionOfTheServers(t *testing.T) {
	getTask := func(ctx context.Context) (*umbrav1.Task, error) {
		return &umbrav1.Task{RequestId: slices.Max(append(metadata.ValueFromIncomingContext(ctx, DirectoryRevisionHeader), ""))}, nil
	}
	c := connectTo(t, &fakeServer{cluster: directoryService{revision: 1}, getTask: getTask}, &fakeServer{cluster: directoryService{revision: 7}, getTask: getTask})

	require.WaitUntil(t, "a call has revision 7", func() bool {
		return require.Value(c.Tasks.GetTask(t.Context(), &umbrav1.GetTaskRequest{})).Task.RequestId == "7"
	})
}

func TestOneReportRevokesAServerUnlessMoreServersListItsReporter(t *testing.T) {
	first, second, revoked := serverIdentity{"a", 0}, serverIdentity{"b", 0}, serverIdentity{"c", 4}
	oneReport := revocationLists{first: {"c": 5}}
	falseReports := revocationLists{first: {"c": 5}, second: {"c": 5}, revoked: {"a": 9, "b": 9}, {"c", 3}: {"a": 9}}
	for name, test := range map[string]struct {
		lists    revocationLists
		server   serverIdentity
		expected bool
	}{
		"listed once":                  {oneReport, revoked, true},
		"joined again":                 {oneReport, serverIdentity{"c", 5}, false},
		"not listed":                   {oneReport, second, false},
		"listed by a revoked server":   {falseReports, first, false},
		"lists the others":             {falseReports, revoked, true},
		"lists the only other in turn": {revocationLists{first: {"c": 5}, revoked: {"a": 9}}, revoked, true},
	} {
		if actual := test.lists.isRevoked(test.server); actual != test.expected {
			t.Errorf("%s: isRevoked = %t, expected %t", name, actual, test.expected)
		}
	}
}

// A removed server that someone has recovered while the cluster is only unreachable causes the same list.
func TestServerThatWasRemovedInALostHistoryIsAccepted(t *testing.T) {
	var violation error
	if lists := (revocationLists{{"late", 0}: {"recovered": 5}}); lists.isRevoked(serverIdentity{"recovered", 0}) {
		violation = errors.New("the recovered server counts as revoked")
	}
	require.ExpectedFailure(t, "recovered-server-stays-removed", violation)
}
