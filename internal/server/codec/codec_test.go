package codec

import (
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	_ "github.com/kobalt-orbital/umbra/internal/store/storepb"
)

// makeValue returns a nonzero value for field. A message is empty.
func makeValue(field protoreflect.FieldDescriptor, empty protoreflect.Value) protoreflect.Value {
	if field.Message() != nil {
		return empty
	}
	switch empty.Interface().(type) {
	case bool:
		return protoreflect.ValueOf(true)
	case int32:
		return protoreflect.ValueOf(int32(-7))
	case int64:
		return protoreflect.ValueOf(int64(-7))
	case uint32:
		return protoreflect.ValueOf(uint32(300))
	case uint64:
		return protoreflect.ValueOf(uint64(300))
	case float32:
		return protoreflect.ValueOf(float32(1.5))
	case float64:
		return protoreflect.ValueOf(1.5)
	case string:
		return protoreflect.ValueOf("text")
	case []byte:
		return protoreflect.ValueOf([]byte{1})
	}
	return protoreflect.ValueOfEnum(1)
}

func setField(message protoreflect.Message, field protoreflect.FieldDescriptor) {
	switch {
	case field.IsMap():
		entries := message.Mutable(field).Map()
		entries.Set(makeValue(field.MapKey(), field.MapKey().Default()).MapKey(), makeValue(field.MapValue(), entries.NewValue()))
	case field.IsList():
		list := message.Mutable(field).List()
		list.Append(makeValue(field, list.NewElement()))
	default:
		message.Set(field, makeValue(field, message.NewField(field)))
	}
}

// Generated code that is older than its message would drop a new field without an error.
func TestGeneratedCodeCoversEveryField(t *testing.T) {
	fieldCount := 0
	protoregistry.GlobalTypes.RangeMessages(func(messageType protoreflect.MessageType) bool {
		if _, isGenerated := messageType.New().Interface().(generatedMessage); !isGenerated {
			return true
		}
		for index := range messageType.Descriptor().Fields().Len() {
			field, expected, actual := messageType.Descriptor().Fields().Get(index), messageType.New(), messageType.New().Interface()
			setField(expected, field)
			data, err := encoding.GetCodecV2("proto").Marshal(expected.Interface())
			if err == nil {
				err = actual.(generatedMessage).UnmarshalVT(data.Materialize())
			}
			if err != nil || !proto.Equal(actual, expected.Interface()) {
				t.Errorf("%s decodes as %v with error %v, expected %v; run buf generate", field.FullName(), actual, err, expected)
			}
			fieldCount++
		}
		return true
	})
	if fieldCount == 0 {
		t.Fatal("no message has generated code")
	}
}

func TestRequestWithInvalidUTF8IsRefused(t *testing.T) {
	data, err := (&umbrav1.SubmitTasksRequest{Requests: []*umbrav1.SubmitTaskRequest{{RequestId: "\xff"}}}).MarshalVT()
	if err != nil {
		t.Fatal(err)
	}
	if err := encoding.GetCodecV2("proto").Unmarshal(mem.BufferSlice{mem.SliceBuffer(data)}, &umbrav1.SubmitTasksRequest{}); err == nil {
		t.Error("Unmarshal error = nil, expected a refusal of invalid UTF-8")
	}
}

func TestUnmarshalReplacesEarlierContent(t *testing.T) {
	codec, response := encoding.GetCodecV2("proto"), &umbrav1.SubmitTasksResponse{Results: []*umbrav1.SubmitResult{{ErrorCode: 1}}}
	data, err := codec.Marshal(response)
	if err == nil {
		err = codec.Unmarshal(data, response)
	}
	if err != nil || len(response.Results) != 1 {
		t.Errorf("response = %v with error %v, expected one result", response, err)
	}
}

func TestDamagedRequestsDecodeAsWithReflection(t *testing.T) {
	spec := &umbrav1.TaskSpec{}
	for index := range spec.ProtoReflect().Descriptor().Fields().Len() {
		setField(spec.ProtoReflect(), spec.ProtoReflect().Descriptor().Fields().Get(index))
	}
	spec.Duration.Seconds, spec.Deadline.Nanos = 300, 7
	original, err := (&umbrav1.SubmitTasksRequest{Requests: []*umbrav1.SubmitTaskRequest{{RequestId: "é", Spec: spec}}, Unordered: true}).MarshalVT()
	if err != nil {
		t.Fatal(err)
	}
	random, regularCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 50_000 {
		data, actual, expected := slices.Clone(original), &umbrav1.SubmitTasksRequest{}, &umbrav1.SubmitTasksRequest{}
		for range 1 + random.IntN(2) {
			data[random.IntN(len(data))] = byte(random.Uint32())
		}
		err, expectedErr := encoding.GetCodecV2("proto").Unmarshal(mem.BufferSlice{mem.SliceBuffer(data)}, actual), proto.Unmarshal(data, expected)
		if (err == nil) != (expectedErr == nil) || err == nil && !proto.Equal(actual, expected) {
			t.Fatalf("%x decodes as %v with error %v, expected %v with error %v", data, actual, err, expected, expectedErr)
		}
		if getSubmitTasksSchema().isRegular(data) {
			regularCount++
		}
	}
	if regularCount < 1000 {
		t.Errorf("the generated code decoded %d requests, expected at least 1000", regularCount)
	}
}
