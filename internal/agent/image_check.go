package agent

import (
	"context"
	"errors"
	"fmt"

	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
	"github.com/kobalt-orbital/umbra/internal/driver"
)

// findTargetRefusal asks the target of a handoff whether it could restore the image that the instance has
// just saved. It returns why not, or "". The planner then aborts the move, while this cell still has the job.
func (w *workspace) findTargetRefusal(ctx context.Context, operation *core.Operation, imaging driver.Imaging) string {
	target := operation.Task.Move.GetTarget()
	if operation.Purpose != core.PurposeHandoff || target == "" {
		return ""
	}
	requirements, err := imaging.ReadImageRequirements()
	if err == nil {
		err = w.cell.transport.CheckImage(ctx, checkpoint.Peer{Name: target}, checkpoint.ObjectID(w.taskID), requirements)
	}
	if err != nil {
		return fmt.Sprint("the target did not accept the image: ", err)
	}
	return ""
}

// checkImage answers the findTargetRefusal of another cell.
func (c *cell) checkImage(requirements []byte) error {
	preparing, isPreparing := c.agent.ExecDriver.(driver.Preparing)
	if !isPreparing {
		return errors.New("the cell runs no job in process mode")
	}
	return preparing.CheckImage(requirements)
}
