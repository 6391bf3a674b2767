package ledger

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// listMapPaths returns the path of fields to each map that message can contain.
func listMapPaths(message protoreflect.MessageDescriptor, prefix []protoreflect.FieldDescriptor) (paths [][]protoreflect.FieldDescriptor) {
	for index := range message.Fields().Len() {
		field := message.Fields().Get(index)
		if path := append(slices.Clip(prefix), field); field.IsMap() {
			paths = append(paths, path)
		} else if field.Message() != nil && !slices.Contains(prefix, field) {
			paths = append(paths, listMapPaths(field.Message(), path)...)
		}
	}
	return paths
}

func TestEveryMapOfATransactionHasOneEncoding(t *testing.T) {
	paths := listMapPaths((&ledgerpb.Transaction{}).ProtoReflect().Descriptor(), nil)
	if len(paths) == 0 {
		t.Fatal("a transaction has no map")
	}
	for _, path := range paths {
		transaction := &ledgerpb.Transaction{}
		message, mapField := transaction.ProtoReflect(), path[len(path)-1]
		for _, field := range path[:len(path)-1] {
			if field.IsList() {
				message = message.Mutable(field).List().AppendMutable().Message()
			} else {
				message = message.Mutable(field).Message()
			}
		}
		for index := range 32 {
			entries := message.Mutable(mapField).Map()
			entries.Set(protoreflect.ValueOfString(fmt.Sprint(index)).MapKey(), entries.NewValue())
		}
		encodings := map[string]bool{}
		for range 10 {
			buffer := make([]byte, transaction.SizeVT())
			encodeTransaction(transaction, buffer)
			encodings[string(buffer)] = true
		}
		if len(encodings) != 1 {
			t.Errorf("%s in %s has %d encodings, expected 1", mapField.FullName(), path[0].Name(), len(encodings))
		}
	}
}
