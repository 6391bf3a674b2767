package inputs

import (
	"context"
	"errors"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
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
