package gateway

import (
	"bytes"
	"context"
	"fmt"
	"io"

	"connectrpc.com/connect/v2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Two bytes can encode an empty message that takes a hundred in memory, so
// MaxRequestBytes alone does not bound the cost of decoding. A request is
// therefore decoded only once the interceptor has admitted its caller, and only
// if it has at most maxRequestFields fields, counting each entry of a list.
const (
	maxRequestFields = 1 << 19
	// maxUncountedBytes is the size up to which a request cannot have too many fields.
	maxUncountedBytes = 2 * maxRequestFields
)

var errTooManyFields = fmt.Errorf("the request has more than %d fields and list entries", maxRequestFields)

// interceptBeforeDecoding returns description with unary handlers that run interceptor first.
func interceptBeforeDecoding(description grpc.ServiceDesc, interceptor grpc.UnaryServerInterceptor) *grpc.ServiceDesc {
	methods := make([]grpc.MethodDesc, len(description.Methods))
	for index, method := range description.Methods {
		info := &grpc.UnaryServerInfo{FullMethod: "/" + description.ServiceName + "/" + method.MethodName}
		methods[index].MethodName = method.MethodName
		methods[index].Handler = func(implementation any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			return interceptor(ctx, nil, info, func(ctx context.Context, _ any) (any, error) {
				return method.Handler(implementation, ctx, decode, nil)
			})
		}
	}
	description.Methods = methods
	return &description
}

// boundedGRPCCodec refuses a request with too many fields.
type boundedGRPCCodec struct{ encoding.CodecV2 }

func (c boundedGRPCCodec) Unmarshal(data mem.BufferSlice, message any) error {
	if data.Len() > maxUncountedBytes {
		contiguous := data.MaterializeToBuffer(mem.DefaultBufferPool())
		defer contiguous.Free()
		if countBinaryFields(contiguous.ReadOnlyData(), message) > maxRequestFields {
			return errTooManyFields
		}
		data = mem.BufferSlice{contiguous}
	}
	return c.CodecV2.Unmarshal(data, message)
}

// boundedConnectCodec refuses a request with too many fields.
type boundedConnectCodec struct {
	connect.Codec
	countFields func(data []byte, message any) int
}

func (c boundedConnectCodec) UnmarshalRead(ctx context.Context, source io.Reader, message any) error {
	data, err := io.ReadAll(source)
	if err != nil {
		return err
	}
	if len(data) > maxUncountedBytes && c.countFields(data, message) > maxRequestFields {
		return errTooManyFields
	}
	return c.Codec.UnmarshalRead(ctx, bytes.NewBuffer(data), message)
}

// countBinaryFields counts up to the first malformed field, which the decoder then reports.
func countBinaryFields(data []byte, message any) int {
	return countMessageFields(data, message.(proto.Message).ProtoReflect().Descriptor())
}

// countMessageFields recurses no deeper than the schema, because no request type contains itself.
func countMessageFields(data []byte, descriptor protoreflect.MessageDescriptor) (count int) {
	for len(data) > 0 && count <= maxRequestFields {
		number, wireType, fieldBytes := protowire.ConsumeField(data)
		if fieldBytes < 0 {
			break
		}
		if field := descriptor.Fields().ByNumber(number); field != nil && field.Message() != nil && wireType == protowire.BytesType {
			_, _, tagBytes := protowire.ConsumeTag(data)
			nested, _ := protowire.ConsumeBytes(data[tagBytes:])
			count += countMessageFields(nested, field.Message())
		}
		count, data = count+1, data[fieldBytes:]
	}
	return count
}

// countJSONFields counts the commas and opening braces outside strings.
func countJSONFields(data []byte, _ any) (count int) {
	isInString := false
	for index := 0; index < len(data); index++ {
		switch character := data[index]; {
		case character == '\\':
			index++
		case character == '"':
			isInString = !isInString
		case !isInString && (character == ',' || character == '{'):
			count++
		}
	}
	return count
}
