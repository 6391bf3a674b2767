package agent

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/base/durable"
	"github.com/kobalt-orbital/umbra/internal/ledger"
)

// scheduleFileName has an agentpb.StoredSchedule, in the format of writeDigestedFile.
const scheduleFileName = "schedule-v1"

// storeSchedule implements core.OperationStoreSchedule. A deletion is not synced, since an obsolete schedule commits nothing.
func (c *cell) storeSchedule(operation *core.Operation) error {
	path := filepath.Join(c.directory, scheduleFileName)
	c.mutex.Lock()
	maps.DeleteFunc(c.inputSources, func(taskID uint64, _ *agentpb.InputSources) bool { return c.core.FindTask(taskID) == nil })
	inputSources := maps.Clone(c.inputSources)
	c.mutex.Unlock()
	if operation.Schedule == nil {
		return os.RemoveAll(path)
	}
	encoded, err := proto.Marshal(&agentpb.StoredSchedule{
		Schedule: operation.Schedule, LedgerTime: operation.LedgerTime, WallTime: time.Now().UnixMilli(), InputSources: inputSources, CachedInputs: c.inputCache.ListEntries(),
		PartnerAddresses: c.listPartnerAddresses(operation.Schedule),
	})
	if err := errors.Join(err, c.agent.Disk.CheckWrite(), durable.CreateDirectory(c.directory)); err != nil {
		return err
	}
	return writeDigestedFile(path, encoded)
}

// listPartnerAddresses returns the value of StoredSchedule.partner_addresses for schedule.
func (c *cell) listPartnerAddresses(schedule *agentpb.ScheduleUpdate) map[string]string {
	s, err := c.getDialedSession()
	if err != nil {
		return c.storedAddresses
	}
	addresses := map[string]string{}
	for _, task := range schedule.Tasks {
		if address, isKnown := s.addresses.Load(ledger.GetPartner(task)); isKnown {
			addresses[ledger.GetPartner(task)] = address.(string)
		}
	}
	return addresses
}

// loadSchedule returns the schedule that the previous process has stored, or nil, and the offset of the ledger's time from the agent's.
// The wall clock tells how much time has passed since. If it was set back, the ledger's time continues from that of the write.
func (c *cell) loadSchedule() (stored *agentpb.StoredSchedule, clockOffset int64) {
	stored = &agentpb.StoredSchedule{}
	encoded, err := readDigestedFile(filepath.Join(c.directory, scheduleFileName))
	if err = errors.Join(err, proto.Unmarshal(encoded, stored)); err != nil {
		c.agent.Logger.Warn("schedule of the previous process not loaded", "cell", c.name, "error", err)
	}
	if err != nil || stored.Schedule == nil {
		return nil, 0
	}
	return stored, stored.LedgerTime + max(0, time.Now().UnixMilli()-stored.WallTime) - c.agent.getTime()
}
