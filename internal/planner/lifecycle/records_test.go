package lifecycle

import (
	"reflect"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// populateFields gives every exported field of record a value other than zero.
func populateFields[R proto.Message](record R) R {
	for field, value := range reflect.ValueOf(record).Elem().Fields() {
		switch {
		case !field.IsExported():
		case value.CanInt():
			value.SetInt(1)
		case value.CanUint():
			value.SetUint(1)
		case value.Kind() == reflect.Pointer:
			value.Set(reflect.New(field.Type.Elem()))
		case value.Kind() == reflect.Slice && field.Type.Elem().Kind() != reflect.Pointer:
			value.Set(reflect.MakeSlice(field.Type, 1, 1))
		case value.Kind() == reflect.Slice:
			value.Set(reflect.Append(value, reflect.New(field.Type.Elem().Elem())))
		case value.Kind() == reflect.Bool:
			value.SetBool(true)
		default:
			value.SetString("text")
		}
	}
	return record
}

func TestRecordCopiesKeepEveryField(t *testing.T) {
	cell := populateFields(&ledgerpb.Cell{})
	if actual := CopyCell(cell); !proto.Equal(actual, cell) {
		t.Errorf("copyCell = %v, expected %v", actual, cell)
	}
	recovery := populateFields(&ledgerpb.Recovery{})
	recovery.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 1000, protowire.VarintType), 1))
	if actual := EditRecovery(&ledgerpb.Task{Recovery: recovery}); actual == recovery || !proto.Equal(actual, recovery) {
		t.Errorf("EditRecovery = %v, expected a copy of %v", actual, recovery)
	}
	task := populateFields(&ledgerpb.Task{})
	actual := CopyTask(task)
	// Decoding has converted these, and no new revision has them.
	task.LegacyHasJobEnded, task.LegacyPendingStop, task.LegacyEvictorIds, task.LegacyHasLostOverrun = false, nil, nil, false
	if task.Revision++; !proto.Equal(actual, task) {
		t.Errorf("copyTask = %v, expected %v", actual, task)
	}
}
