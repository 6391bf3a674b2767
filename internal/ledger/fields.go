package ledger

import "google.golang.org/protobuf/encoding/protowire"

// The numbers of the fields that are read or written without their message, named MessageField.
// A test of package store checks them against the descriptors.
const (
	BatchFormatVersionField protowire.Number = 1
	BatchTransactionsField  protowire.Number = 3
	TransactionTasksField   protowire.Number = 3
	TaskIDField             protowire.Number = 1
	TaskTenantField         protowire.Number = 2
	TaskRequestIDField      protowire.Number = 3
	TaskSpecField           protowire.Number = 4
	TaskStatusField         protowire.Number = 6
	SpecInputsField         protowire.Number = 13
)
