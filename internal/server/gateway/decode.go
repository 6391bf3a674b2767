package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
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

const maxDecodeErrorBytes = 512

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

// checkAfterDecoding returns description with unary handlers that fail if check fails once their request has arrived.
func checkAfterDecoding(description grpc.ServiceDesc, check func(context.Context) error) *grpc.ServiceDesc {
	description.Methods = slices.Clone(description.Methods)
	for index, method := range description.Methods {
		description.Methods[index].Handler = func(implementation any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			return method.Handler(implementation, ctx, func(message any) error {
				if err := decode(message); err != nil {
					return err
				}
				return check(ctx)
			}, nil)
		}
	}
	return &description
}

// decodeTarget carries a decoding error past grpc-go, which would answer it with codes.Internal.
type decodeTarget struct {
	message   any
	err       error
	wireBytes int64
}

// receiveRequest decodes message with a function that uses boundedGRPCCodec.
func receiveRequest(meter *CallMeter, receive func(any) error, message any) (wireBytes int64, err error) {
	target := &decodeTarget{message: message}
	if err := meter.receiveWithinBudget(receive, target); err != nil {
		return 0, err
	}
	if target.err != nil {
		err = status.Error(codes.InvalidArgument, target.err.Error())
	}
	return target.wireBytes, err
}

// decodeIntoTargets returns description with handlers that call receiveRequest, and charge their responses.
func decodeIntoTargets(description grpc.ServiceDesc) *grpc.ServiceDesc {
	description.Methods, description.Streams = slices.Clone(description.Methods), slices.Clone(description.Streams)
	for index, method := range description.Methods {
		description.Methods[index].Handler = func(implementation any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			meter := getCallMeter(ctx)
			response, err := method.Handler(implementation, ctx, func(message any) error {
				_, err := receiveRequest(meter, decode, message)
				return err
			}, nil)
			if err != nil {
				return nil, err
			}
			return newChargedResponse(ctx, response)
		}
	}
	for index, method := range description.Streams {
		description.Streams[index].Handler = func(implementation any, stream grpc.ServerStream) error {
			return method.Handler(implementation, &targetStream{ServerStream: stream})
		}
	}
	return &description
}

type targetStream struct {
	grpc.ServerStream
	lastMessageBytes int64
}

func (s *targetStream) RecvMsg(message any) (err error) {
	meter := getCallMeter(s.Context())
	meter.addBytes(-s.lastMessageBytes)
	s.lastMessageBytes, err = receiveRequest(meter, s.ServerStream.RecvMsg, message)
	return err
}

func (s *targetStream) SendMsg(message any) error {
	response, err := newChargedResponse(s.Context(), message)
	if err != nil {
		return err
	}
	return s.ServerStream.SendMsg(response)
}

// shortenError bounds the message of a decoder's error, which may quote a whole field of the request.
func shortenError(err error) error {
	if err == nil || len(err.Error()) <= maxDecodeErrorBytes {
		return err
	}
	return fmt.Errorf("%s... (%d bytes in all)", strings.ToValidUTF8(err.Error()[:maxDecodeErrorBytes], ""), len(err.Error()))
}

// boundedGRPCCodec decodes into a decodeTarget, and refuses a request with too many fields.
type boundedGRPCCodec struct{ encoding.CodecV2 }

func (c boundedGRPCCodec) Unmarshal(data mem.BufferSlice, destination any) error {
	const prefixBytes = 5
	target := destination.(*decodeTarget)
	target.wireBytes = int64(prefixBytes + data.Len())
	if needsCount(data.Len(), target.message) && countBinaryFields(data.Materialize(), target.message) > maxRequestFields {
		target.err = errTooManyFields
	} else {
		target.err = shortenError(c.CodecV2.Unmarshal(data, target.message))
	}
	return nil
}

// needsCount exempts telemetry, which only the operator's own nodes and tokens send, and which may carry a cut.
func needsCount(byteCount int, message any) bool {
	_, isTelemetry := message.(*umbrav1.PublishTelemetryRequest)
	return byteCount > maxUncountedBytes && !isTelemetry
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
	if meter := getCallMeter(ctx); meter != nil {
		// The message's size replaces the bound that meteredBody has charged.
		meter.addBytes(int64(len(data)) - meter.getHeldBytes())
	}
	if needsCount(len(data), message) && c.countFields(data, message) > maxRequestFields {
		return errTooManyFields
	}
	err = c.Codec.UnmarshalRead(ctx, bytes.NewBuffer(data), message)
	if err != nil && bytes.Contains(data, []byte(`"secrets"`)) {
		err = errors.New(quotedValuePattern.ReplaceAllString(err.Error(), "$1"))
	}
	return shortenError(err)
}

// quotedValuePattern matches the end of an error of protojson that quotes a value. Its first group omits the value.
var quotedValuePattern = regexp.MustCompile(`(?s)(unexpected (?:token|character)|invalid (?:escape code|character|value(?: for \w+ field \w+)?)).*`)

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
