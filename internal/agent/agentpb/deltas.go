package agentpb

import (
	"fmt"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// DeltaCodec encodes each record of a stream as its difference from its previous version. Both
// ends pass it every update in order. No record's size depends on another record, so a tenant
// cannot probe another's env through it. The zero value is valid.
type DeltaCodec struct {
	byCell map[string]*cellVersions
}

type cellVersions struct{ record, tasks, objects recordVersions }

// recordVersions holds, by ID, the encoding of the last version that was sent as a delta.
type recordVersions map[uint64][]byte

// getVersions returns the versions of the update's cell, without those that the update removes.
func (c *DeltaCodec) getVersions(update *ScheduleUpdate) *cellVersions {
	if c.byCell == nil {
		c.byCell = map[string]*cellVersions{}
	}
	versions := c.byCell[update.Cell]
	if versions == nil || update.Full {
		versions = &cellVersions{recordVersions{}, recordVersions{}, recordVersions{}}
		c.byCell[update.Cell] = versions
	}
	for _, id := range update.RemovedTaskIds {
		delete(versions.tasks, id)
	}
	for _, id := range update.RemovedObjectIds {
		delete(versions.objects, id)
	}
	return versions
}

// Skip takes the place of Encode for an update that is sent as it is.
func (c *DeltaCodec) Skip(update *ScheduleUpdate) {
	if c.byCell[update.Cell] != nil {
		c.getVersions(update)
	}
}

// Encode replaces the records of update with deltas.
func (c *DeltaCodec) Encode(update *ScheduleUpdate) {
	versions := c.getVersions(update)
	if update.Record != nil {
		update.RecordDelta = versions.record.encode(0, update.Record)
	}
	for _, task := range update.Tasks {
		update.TaskDeltas = append(update.TaskDeltas, versions.tasks.encode(task.Id, task))
	}
	for _, object := range update.Objects {
		update.ObjectDeltas = append(update.ObjectDeltas, versions.objects.encode(object.Id, object))
	}
	update.Record, update.Tasks, update.Objects = nil, nil, nil
}

// Decode undoes Encode or Skip.
func (c *DeltaCodec) Decode(update *ScheduleUpdate) error {
	if update.RecordDelta == nil && len(update.TaskDeltas)+len(update.ObjectDeltas) == 0 {
		c.Skip(update)
		return nil
	}
	versions := c.getVersions(update)
	if update.RecordDelta != nil {
		update.Record = &ledgerpb.Cell{}
		if err := versions.record.decode(update.RecordDelta, update.Record); err != nil {
			return err
		}
	}
	for index, delta := range update.TaskDeltas {
		update.Tasks = append(update.Tasks, &ledgerpb.Task{})
		if err := versions.tasks.decode(delta, update.Tasks[index]); err != nil {
			return err
		}
	}
	for index, delta := range update.ObjectDeltas {
		update.Objects = append(update.Objects, &ledgerpb.Object{})
		if err := versions.objects.decode(delta, update.Objects[index]); err != nil {
			return err
		}
	}
	update.RecordDelta, update.TaskDeltas, update.ObjectDeltas = nil, nil, nil
	return nil
}

func (v recordVersions) encode(id uint64, record interface{ MarshalVT() ([]byte, error) }) *RecordDelta {
	base := v[id]
	v[id], _ = record.MarshalVT() // A committed record has an encoding.
	return &RecordDelta{Id: id, Data: encodeByteDelta(base, v[id])}
}

func (v recordVersions) decode(delta *RecordDelta, record interface{ UnmarshalVT([]byte) error }) (err error) {
	if v[delta.Id], err = decodeByteDelta(v[delta.Id], delta.Data); err != nil {
		return fmt.Errorf("decode the delta of record id=%d: %w", delta.Id, err)
	}
	return record.UnmarshalVT(v[delta.Id])
}
