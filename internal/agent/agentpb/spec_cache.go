package agentpb

import (
	"fmt"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// SpecCache holds the large specs of the tasks in the schedules of one stream. Both ends pass
// it every update in order, so the sender knows what the receiver has. The zero value is valid.
type SpecCache struct {
	byCell map[string]map[uint64]*ledgerpb.Spec
}

// Omit removes from update the specs that an earlier update carried.
func (c *SpecCache) Omit(update *ScheduleUpdate) {
	c.forgetRemoved(update)
	for index, task := range update.Tasks {
		if sent := c.byCell[update.Cell][task.Id]; sent != nil && sent.Revision == task.Spec.Revision {
			update.Tasks[index] = ledger.ReplaceSpec(task, nil)
		} else {
			c.addIfLarge(update.Cell, task)
		}
	}
}

// Restore undoes Omit.
func (c *SpecCache) Restore(update *ScheduleUpdate) error {
	c.forgetRemoved(update)
	for _, task := range update.Tasks {
		if task.Spec != nil {
			c.addIfLarge(update.Cell, task)
			continue
		}
		task.Spec = c.byCell[update.Cell][task.Id]
		if task.Spec == nil {
			return fmt.Errorf("the update of cell %s omits the spec of task %d, which no earlier update carried", update.Cell, task.Id)
		}
	}
	return nil
}

func (c *SpecCache) forgetRemoved(update *ScheduleUpdate) {
	if update.Full {
		delete(c.byCell, update.Cell)
	}
	for _, id := range update.RemovedTaskIds {
		delete(c.byCell[update.Cell], id)
	}
}

func (c *SpecCache) addIfLarge(cell string, task *ledgerpb.Task) {
	if !ledger.IsLargeSpec(task.Spec) {
		return
	}
	if c.byCell == nil {
		c.byCell = map[string]map[uint64]*ledgerpb.Spec{}
	}
	if c.byCell[cell] == nil {
		c.byCell[cell] = map[uint64]*ledgerpb.Spec{}
	}
	c.byCell[cell][task.Id] = task.Spec
}
