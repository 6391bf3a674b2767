package agent

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/checkpoint"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// findInputRefusal returns why the target of the task's move, which has received the handoff, lacks
// the task's inputs, or "". It asks only if one is unpacked, since the ledger reserves storage for the others.
func (c *cell) findInputRefusal(ctx context.Context, task *ledgerpb.Task) string {
	isUnpacked := func(input *ledgerpb.Input) bool { return input.Form != ledgerpb.InputForm_INPUT_FORM_AS_STORED }
	if task.Move.GetTarget() == "" || !slices.ContainsFunc(task.Spec.Inputs, isUnpacked) {
		return ""
	}
	if err := c.transport.CheckInputs(ctx, checkpoint.Peer{Name: task.Move.Target}, checkpoint.ObjectID(task.Id)); err != nil {
		return fmt.Sprint("the target did not stage the inputs: ", err)
	}
	return ""
}

// checkInputs answers the findInputRefusal of another cell.
func (c *cell) checkInputs(ctx context.Context, id checkpoint.ObjectID) (stagingErr error) {
	err := c.waitUntil(ctx, func() bool {
		w := c.workspaces[uint64(id)]
		if w == nil || !w.hasAttemptedStaging {
			return false
		}
		stagingErr = w.stagingErr
		return stagingErr == nil || !c.core.IsPreparing(w.taskID)
	})
	return cmp.Or(err, stagingErr)
}
