package agent

import (
	"context"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestOperationThatAShutdownHasEndedCanBeCancelled(t *testing.T) {
	ctx, shutDown := context.WithCancel(t.Context())
	c := newScriptedProgram(ctx, t).workspace.cell
	operation := &core.Operation{Kind: core.OperationList}
	shutDown()
	c.applyInput(func(int64) { c.StartOperation(operation) })
	c.agent.goroutines.Wait()

	defer func() {
		if cause := recover(); cause != nil {
			t.Errorf("CancelOperation panicked: %v", cause)
		}
	}()
	c.CancelOperation(operation)
}

func TestShutdownRecordsTheExitOfAJobWhoseResultCaptureHasNotBegun(t *testing.T) {
	ctx, shutDown := context.WithCancel(t.Context())
	w := newScriptedProgram(ctx, t).workspace
	c := w.cell
	task := newProgramTask()
	object := &ledgerpb.Object{Id: 1, Replicas: []*ledgerpb.Replica{{Cell: c.name}}}
	c.applyInput(func(now int64) {
		c.core.ApplyUpdate(&agentpb.ScheduleUpdate{Full: true, Tasks: []*ledgerpb.Task{task}, Objects: []*ledgerpb.Object{object}})
		c.core.EndSession(now)
	})
	c.agent.goroutines.Wait()
	shutDown()
	c.close()

	w.NotifyExit(driver.Exit{})
	require.NoError(t, c.removeWorkspaces())

	if record, err := readExitRecord(w.directory); err != nil || record.Program.Task.Epoch != task.Epoch {
		t.Errorf("record = %v, error = %v, expected the exit of epoch %d", record, err, task.Epoch)
	}
}
