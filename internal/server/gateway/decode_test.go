package gateway

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect/v2/connectproto"
	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

func TestEveryCodecRefusesOnlyRequestsWithTooManyFields(t *testing.T) {
	newBatch := func(spec *umbrav1.TaskSpec) *umbrav1.SubmitTasksRequest {
		return &umbrav1.SubmitTasksRequest{Requests: []*umbrav1.SubmitTaskRequest{{Spec: spec}}}
	}
	for name, test := range map[string]struct {
		request  *umbrav1.SubmitTasksRequest
		expected error
	}{
		"nested list": {newBatch(&umbrav1.TaskSpec{Inputs: slices.Repeat([]*umbrav1.Input{{}}, maxRequestFields)}), errTooManyFields},
		"long text":   {newBatch(&umbrav1.TaskSpec{Cells: []string{strings.Repeat(`",{\`, 2*maxRequestFields)}}), nil},
	} {
		binary, binaryErr := proto.Marshal(test.request)
		text, textErr := protojson.Marshal(test.request)
		if err := errors.Join(binaryErr, textErr); err != nil {
			t.Fatal(err)
		}
		for protocol, decode := range map[string]func(any) error{
			"gRPC": func(message any) error {
				target := &decodeTarget{message: message}
				err := boundedGRPCCodec{encoding.GetCodecV2("proto")}.Unmarshal(mem.BufferSlice{mem.SliceBuffer(binary)}, target)
				return errors.Join(err, target.err)
			},
			"Connect": func(message any) error {
				return boundedConnectCodec{connectproto.NewBinaryCodec(), countBinaryFields}.UnmarshalRead(t.Context(), bytes.NewReader(binary), message)
			},
			"JSON": func(message any) error {
				return boundedConnectCodec{connectproto.NewJSONCodec(), countJSONFields}.UnmarshalRead(t.Context(), bytes.NewReader(text), message)
			},
		} {
			decoded := &umbrav1.SubmitTasksRequest{}
			if err := decode(decoded); !errors.Is(err, test.expected) || err == nil && !proto.Equal(decoded, test.request) {
				t.Errorf("%s over %s: error = %v, expected %v, or else an equal request", name, protocol, err, test.expected)
			}
		}
	}
}

func TestRefusedCallIsNotDecoded(t *testing.T) {
	errRefused := errors.New("refused")
	description := interceptBeforeDecoding(umbrav1.TaskService_ServiceDesc, func(context.Context, any, *grpc.UnaryServerInfo, grpc.UnaryHandler) (any, error) {
		return nil, errRefused
	})
	for _, method := range description.Methods {
		if _, err := method.Handler(nil, t.Context(), func(any) error { return errors.New("decoded") }, nil); !errors.Is(err, errRefused) {
			t.Errorf("%s: error = %v, expected %v", method.MethodName, err, errRefused)
		}
	}
}

func FuzzCountBinaryFields(f *testing.F) {
	f.Add([]byte("\x0a\x04\x1a\x02\x6a\x00"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if count := countBinaryFields(data, &umbrav1.SubmitTasksRequest{}); 2*count > len(data) {
			t.Errorf("count = %d in %d bytes, expected at least 2 bytes a field", count, len(data))
		}
	})
}

func TestDecodingErrorQuotesNoSecret(t *testing.T) {
	for _, secrets := range []string{`"KEY=987654"`, `{"KEY": 987654}`, `{"KEY": x987654}`, `{"KEY": "\u98765"987654}`} {
		request := strings.NewReader(`{"spec": {"exec": {"secrets": ` + secrets + `}}}`)
		err := boundedConnectCodec{connectproto.NewJSONCodec(), countJSONFields}.UnmarshalRead(t.Context(), request, &umbrav1.SubmitTaskRequest{})
		if err == nil || strings.Contains(err.Error(), "9876") || !strings.Contains(err.Error(), "line 1:") {
			t.Errorf("secrets=%s: error = %v, expected the position without the value", secrets, err)
		}
	}
}
