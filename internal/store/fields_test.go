package store

import (
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

func TestFieldNumbersMatchDescriptors(t *testing.T) {
	for message, numbers := range map[proto.Message]map[protoreflect.Name]protowire.Number{
		&storepb.Batch{}:        {"format_version": ledger.BatchFormatVersionField, "transactions": ledger.BatchTransactionsField},
		&ledgerpb.Transaction{}: {"tasks": ledger.TransactionTasksField},
		&ledgerpb.Spec{}:        {"inputs": ledger.SpecInputsField, "exec": ledger.SpecExecField, "pipeline": ledger.SpecPipelineField},
		&ledgerpb.Pipeline{}:    {"group": ledger.PipelineGroupField},
		&ledgerpb.Task{}: {
			"id": ledger.TaskIDField, "tenant": ledger.TaskTenantField, "request_id": ledger.TaskRequestIDField,
			"spec": ledger.TaskSpecField, "status": ledger.TaskStatusField, "move": ledger.TaskMoveField,
		},
	} {
		for name, actual := range numbers {
			if field := message.ProtoReflect().Descriptor().Fields().ByName(name); field.Number() != actual {
				t.Errorf("the constant of %s is %d, expected %d", field.FullName(), actual, field.Number())
			}
		}
	}
}
