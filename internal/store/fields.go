package store

import "google.golang.org/protobuf/encoding/protowire"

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
