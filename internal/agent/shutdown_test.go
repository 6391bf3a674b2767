package agent

import (
	"context"
	"sync"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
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
	t.Run("the sandbox has closed", func(t *testing.T) {
		testLateExit(t, func(p *scriptedProgram) { p.workspace.NotifyExit(driver.Exit{}) })
	})
	t.Run("only the command has ended", func(t *testing.T) {
		testLateExit(t, func(p *scriptedProgram) { p.workspace.instance = &endingProgram{scriptedProgram: p} })
	})
}

// endingProgram reports its end at the first pause, and its exit concurrently.
type endingProgram struct {
	*scriptedProgram
	once sync.Once
}

func (p *endingProgram) Pause(context.Context, int64) ([]*umbrav1.Output, error) {
	p.once.Do(func() {
		p.workspace.NotifyEnd()
		go p.workspace.NotifyExit(driver.Exit{})
	})
	return nil, nil
}

func testLateExit(t *testing.T, endProgram func(*scriptedProgram)) {
	ctx, shutDown := context.WithCancel(t.Context())
	p := newScriptedProgram(ctx, t)
	w := p.workspace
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

	endProgram(p)
	require.NoError(t, c.removeWorkspaces())

	if record, err := readExitRecord(w.directory, string(require.Value(readKernelBootID()))); err != nil || record.Program.Task.Epoch != task.Epoch {
		t.Errorf("record = %v, error = %v, expected the exit of epoch %d", record, err, task.Epoch)
	}
}
