package codec

import (
	"sync"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// schema describes the fields of a message type, indexed by their numbers.
type schema []fieldSchema

type fieldSchema struct {
	// kind is 0 for an unknown field.
	kind     protoreflect.Kind
	wireType protowire.Type
	// presenceBit is 0 for a list. The fields of a oneof share theirs.
	presenceBit uint64
	message     schema
	// hasPackedVarints holds for a list of integers, whose wireType is then protowire.BytesType.
	hasPackedVarints bool
}

func newLazySchema(message protoreflect.ProtoMessage) func() schema {
	return sync.OnceValue(func() schema { return newSchema(message.ProtoReflect().Descriptor()) })
}

// newSchema requires a type that does not contain itself.
func newSchema(descriptor protoreflect.MessageDescriptor) (fields schema) {
	for index := range descriptor.Fields().Len() {
		field := descriptor.Fields().Get(index)
		described := fieldSchema{kind: field.Kind(), wireType: findWireType(field.Kind())}
		if field.IsPacked() && described.wireType == protowire.VarintType {
			described.wireType, described.hasPackedVarints = protowire.BytesType, true
		}
		if oneof := field.ContainingOneof(); oneof != nil {
			described.presenceBit = 1 << (oneof.Fields().Get(0).Index() % 64)
		} else if field.Cardinality() != protoreflect.Repeated {
			described.presenceBit = 1 << (index % 64)
		}
		if field.Message() != nil {
			described.message = newSchema(field.Message())
		}
		fields = append(fields, make(schema, max(0, int(field.Number())+1-len(fields)))...)
		fields[field.Number()] = described
	}
	return fields
}

func findWireType(kind protoreflect.Kind) protowire.Type {
	switch kind {
	case protoreflect.StringKind, protoreflect.BytesKind, protoreflect.MessageKind:
		return protowire.BytesType
	case protoreflect.DoubleKind, protoreflect.Fixed64Kind, protoreflect.Sfixed64Kind:
		return protowire.Fixed64Type
	case protoreflect.FloatKind, protoreflect.Fixed32Kind, protoreflect.Sfixed32Kind:
		return protowire.Fixed32Type
	default:
		return protowire.VarintType
	}
}

// isRegular reports whether data has only known fields with their own wire types, no
// singular field twice, and only UTF-8 in strings. The generated code decodes such data correctly.
func (s schema) isRegular(data []byte) bool {
	var presence uint64
	for len(data) > 0 {
		number, wireType, length := protowire.ConsumeTag(data)
		if length < 0 || int(number) >= len(s) {
			return false
		}
		field := &s[number]
		if field.kind == 0 || field.wireType != wireType || presence&field.presenceBit != 0 {
			return false
		}
		presence, data = presence|field.presenceBit, data[length:]
		var value []byte
		if wireType == protowire.BytesType {
			value, length = protowire.ConsumeBytes(data)
		} else {
			length = protowire.ConsumeFieldValue(number, wireType, data)
		}
		if length < 0 || field.kind == protoreflect.StringKind && !utf8.Valid(value) ||
			field.kind == protoreflect.MessageKind && !field.message.isRegular(value) || field.hasPackedVarints && !areVarints(value) {
			return false
		}
		data = data[length:]
	}
	return true
}

func areVarints(data []byte) bool {
	for len(data) > 0 {
		_, length := protowire.ConsumeVarint(data)
		if length < 0 {
			return false
		}
		data = data[length:]
	}
	return true
}
