package agent

import (
	"context"
	"net"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestSourceLearnsTheResultOfStagingOnItsTarget(t *testing.T) {
	for name, test := range map[string]struct {
		stagingErr error
		expected   core.Status
	}{
		"staged":         {nil, core.StatusOK},
		"disk error":     {syscall.EIO, core.StatusFailed},
		"lost input":     {driver.ErrJobFailed, core.StatusLost},
		"unmeasured job": {errUnreserved, core.StatusOK},
	} {
		synctest.Test(t, func(t *testing.T) {
			const taskID = 99
			target := startFakeSensor(t).cell
			target.applyInput(func(int64) {
				target.workspaces[taskID] = &workspace{taskID: taskID, hasAttemptedStaging: true, stagingErr: test.stagingErr}
			})
			config := checkpoint.TransportConfig{Authorize: func(context.Context, checkpoint.Access) (checkpoint.Permit, error) { return checkpoint.Permit{}, nil }}
			config.AwaitStaging = target.awaitStaging
			source := &cell{transport: checkpoint.NewTransport(checkpoint.TransportConfig{Dial: func(context.Context, checkpoint.Peer) (net.Conn, error) {
				dialed, accepted := net.Pipe()
				go func() { _ = checkpoint.NewTransport(config).Accept(t.Context(), "source", accepted) }() // The dialer sees any error.
				return dialed, nil
			}})}

			result := source.runOperation(t.Context(), &core.Operation{
				Kind: core.OperationAwaitStaging, ID: taskID, Task: &ledgerpb.Task{Move: &ledgerpb.Move{Target: "target"}},
			})

			if result.Status != test.expected {
				t.Errorf("%s: result = %+v, expected status=%v", name, result, test.expected)
			}
		})
	}
}
