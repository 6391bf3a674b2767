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

// FindNumber reads a varint field of an encoded message, and skips the fields before it.
func FindNumber(message []byte, field protowire.Number) (value uint64, found bool) {
	for len(message) > 0 {
		number, _, fieldBytes := protowire.ConsumeField(message)
		if fieldBytes < 0 {
			break
		}
		if number == field {
			value, _ = protowire.ConsumeVarint(message[protowire.SizeTag(number):])
			return value, true
		}
		message = message[fieldBytes:]
	}
	return 0, false
}
