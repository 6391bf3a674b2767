package store

import "google.golang.org/protobuf/encoding/protowire"

// The numbers of the fields that the store reads without decoding their message.
const (
	batchFormatVersionField protowire.Number = 1
	batchTransactionsField  protowire.Number = 3
	transactionTasksField   protowire.Number = 3
	taskIDField             protowire.Number = 1
	taskTenantField         protowire.Number = 2
	taskRequestIDField      protowire.Number = 3
	taskStatusField         protowire.Number = 6
	specInputsField         protowire.Number = 13
)

// findNumber reads a varint field of an encoded message, and skips the fields before it.
func findNumber(message []byte, field protowire.Number) (value uint64, found bool) {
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
