package agent

import (
	"context"
	"net"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/kobalt-orbital/umbra/internal/checkpoint"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestSourceLearnsThatItsTargetCannotStageInputs(t *testing.T) {
	task := &ledgerpb.Task{
		Id: 99, Spec: &ledgerpb.Spec{Inputs: []*ledgerpb.Input{{Form: ledgerpb.InputForm_INPUT_FORM_DIRECTORY}}}, Move: &ledgerpb.Move{Target: "target"},
	}
	for _, stagingErr := range []error{nil, syscall.ENOSPC} {
		synctest.Test(t, func(t *testing.T) {
			target := startFakeSensor(t).cell
			target.applyInput(func(int64) {
				target.workspaces[task.Id] = &workspace{taskID: task.Id, hasAttemptedStaging: true, stagingErr: stagingErr}
			})
			transport := checkpoint.NewTransport(checkpoint.TransportConfig{
				Authorize:   func(context.Context, checkpoint.Access) (checkpoint.Permit, error) { return checkpoint.Permit{}, nil },
				CheckInputs: target.checkInputs,
			})
			source := &cell{transport: checkpoint.NewTransport(checkpoint.TransportConfig{Dial: func(context.Context, checkpoint.Peer) (net.Conn, error) {
				dialed, accepted := net.Pipe()
				go func() { _ = transport.Accept(t.Context(), "source", accepted) }() // The dialer sees any error.
				return dialed, nil
			}})}

			refusal := source.findInputRefusal(t.Context(), task)

			if stagingErr == nil && refusal != "" || stagingErr != nil && !strings.Contains(refusal, stagingErr.Error()) {
				t.Errorf("with stagingErr=%v, refusal = %q", stagingErr, refusal)
			}
		})
	}
}
