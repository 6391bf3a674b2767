package agent

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// savedInstance has just saved an image with the given requirements.
type savedInstance struct {
	driver.Instance
	driver.Imaging
	requirements string
}

func (savedInstance) DescribeImage() (*ledgerpb.Image, string) {
	return &ledgerpb.Image{EngineId: 1}, ""
}

func (i savedInstance) ReadImageRequirements() ([]byte, error) { return []byte(i.requirements), nil }

func TestHandoffCarriesTheRefusalOfItsTarget(t *testing.T) {
	target := checkpoint.NewTransport(checkpoint.TransportConfig{
		Authorize: func(context.Context, checkpoint.Access) (checkpoint.Permit, error) { return checkpoint.Permit{}, nil },
		CheckImage: func(requirements []byte) error {
			if string(requirements) != "new libc" {
				return errors.New("libc differs")
			}
			return nil
		},
	})
	source := checkpoint.NewTransport(checkpoint.TransportConfig{Dial: func(context.Context, checkpoint.Peer) (net.Conn, error) {
		dialed, accepted := net.Pipe()
		go func() { _ = target.Accept(t.Context(), "source", accepted) }() // The dialer sees any error.
		return dialed, nil
	}})
	task := &ledgerpb.Task{Spec: &ledgerpb.Spec{CheckpointMode: umbrav1.CheckpointMode_CHECKPOINT_MODE_PROCESS}, Move: &ledgerpb.Move{Target: "target"}}
	for requirements, isRefused := range map[string]bool{"old libc": true, "new libc": false} {
		w := &workspace{cell: &cell{transport: source}, job: driver.Job{Task: task}, instance: savedInstance{requirements: requirements}}

		failure := w.describeImage(t.Context(), &core.Operation{Purpose: core.PurposeHandoff, Task: task}, checkpoint.CaptureRequest{}).Failure

		if strings.Contains(failure, "libc differs") != isRefused || (failure != "") != isRefused {
			t.Errorf("with %s, failure = %q", requirements, failure)
		}
	}
}
