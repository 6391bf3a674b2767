package inputs

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// disconnectedNetwork reaches no server.
type disconnectedNetwork struct{ Network }

func (disconnectedNetwork) LocateInputs(context.Context, *agentpb.LocateInputsRequest) ([]*agentpb.InputSource, error) {
	return nil, ErrUnavailable
}

func TestStageThatAwaitsItsProducerNeedsNoServer(t *testing.T) {
	task := &ledgerpb.Task{
		Status: ledgerpb.Status_STATUS_STARTED, Epoch: 1,
		Spec:     &ledgerpb.Spec{Inputs: []*ledgerpb.Input{{Path: "first", Task: "first", TaskId: 7}}},
		Dispatch: &ledgerpb.Dispatch{Epoch: 1, Producers: []*ledgerpb.Producer{{TaskId: 7, Epoch: 1}}},
	}
	staging := NewStaging(NewCache(t.TempDir(), &testBudget{unreservedBytes: 1 << 30}), disconnectedNetwork{})

	err := staging.Stage(t.Context(), task, &driver.Job{}, func(int64) error { return nil })

	if !errors.Is(err, ErrPending) {
		t.Errorf("error = %v, expected %v", err, ErrPending)
	}
}

// closingNetwork answers one call of LocateInputs before its gap begins, and has no copy of the input.
type closingNetwork struct {
	Network
	source    *agentpb.InputSource
	callCount int
}

func (n *closingNetwork) LocateInputs(context.Context, *agentpb.LocateInputsRequest) ([]*agentpb.InputSource, error) {
	if n.callCount++; n.callCount > 1 {
		return nil, status.Error(codes.Unavailable, "the link is down")
	}
	return []*agentpb.InputSource{n.source}, nil
}

func (*closingNetwork) OpenOwnCopy(context.Context, *agentpb.InputSource) (Tree, error) {
	return nil, errors.New("this cell holds no copy")
}

func TestStagingContinuesAfterAGapBegins(t *testing.T) {
	for name, failsFirst := range map[string]bool{"between the fetch and the unpacking": false, "before a fetch is repeated": true} {
		t.Run(name, func(t *testing.T) {
			cache, network := NewCache(t.TempDir(), &testBudget{unreservedBytes: 1 << 30}), &closingNetwork{source: &agentpb.InputSource{Path: "archive", ResultTree: []byte("tree")}}
			task := &ledgerpb.Task{Spec: &ledgerpb.Spec{Inputs: []*ledgerpb.Input{{Path: "input", Form: ledgerpb.InputForm_INPUT_FORM_DIRECTORY}}}}
			staging := NewStaging(cache, network)
			stageInputs := func() error { return staging.Stage(t.Context(), task, &driver.Job{}, func(int64) error { return nil }) }
			if failsFirst {
				if err := stageInputs(); !errors.Is(err, ErrUnavailable) {
					t.Fatalf("error = %v, expected %v", err, ErrUnavailable)
				}
			}
			require.Value(cache.acquire(t.Context(), computeKey("", network.source), func(e *entry) error {
				return os.WriteFile(filepath.Join(e.directory, "archive"), parseEntries("a:10"), 0o600)
			}))

			require.NoError(t, stageInputs())
		})
	}
}
