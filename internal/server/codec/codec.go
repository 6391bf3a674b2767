// Package codec replaces gRPC's protobuf codec, in a process that imports it,
// with one that uses generated code for the messages that have it. buf.gen.yaml
// lists those. The wire format is the same.
package codec

import (
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

func init() { encoding.RegisterCodecV2(codec{encoding.GetCodecV2(proto.Name)}) }

// codec falls back to gRPC's own, which it embeds.
type codec struct{ encoding.CodecV2 }

type generatedMessage interface {
	Reset()
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

func (c codec) Marshal(value any) (mem.BufferSlice, error) {
	message, isGenerated := value.(generatedMessage)
	if !isGenerated {
		return c.CodecV2.Marshal(value)
	}
	var buffer mem.Buffer
	if size := message.SizeVT(); mem.IsBelowBufferPoolingThreshold(size) {
		buffer = make(mem.SliceBuffer, size)
	} else {
		buffer = mem.NewBuffer(mem.DefaultBufferPool().Get(size), mem.DefaultBufferPool())
	}
	if _, err := message.MarshalToSizedBufferVT(buffer.ReadOnlyData()); err != nil {
		buffer.Free()
		return nil, err
	}
	return mem.BufferSlice{buffer}, nil
}

// The schemas take 2 MB, and only a server needs them.
var (
	getSubmitTaskSchema  = newLazySchema((*umbrav1.SubmitTaskRequest)(nil))
	getSubmitTasksSchema = newLazySchema((*umbrav1.SubmitTasksRequest)(nil))
	getSessionSchema     = newLazySchema((*agentpb.SessionRequest)(nil))
)

// Unmarshal trusts generated code with the messages that a server wrote. That code
// does not check that strings are UTF-8, so a request must first pass its schema.
func (c codec) Unmarshal(data mem.BufferSlice, value any) error {
	var requestSchema schema
	switch value.(type) {
	case *umbrav1.SubmitTaskResponse, *umbrav1.SubmitTasksResponse, *umbrav1.WatchTasksResponse,
		*agentpb.SessionResponse, *shardpb.ForwardRequest, *shardpb.ForwardResponse:
	case *umbrav1.SubmitTaskRequest:
		requestSchema = getSubmitTaskSchema()
	case *umbrav1.SubmitTasksRequest:
		requestSchema = getSubmitTasksSchema()
	case *agentpb.SessionRequest:
		requestSchema = getSessionSchema()
	default:
		return c.CodecV2.Unmarshal(data, value)
	}
	buffer := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer buffer.Free()
	if requestSchema != nil && !requestSchema.isRegular(buffer.ReadOnlyData()) {
		return c.CodecV2.Unmarshal(mem.BufferSlice{buffer}, value)
	}
	// Generated code merges, and a caller that retries passes the same message again.
	value.(generatedMessage).Reset()
	return value.(generatedMessage).UnmarshalVT(buffer.ReadOnlyData())
}
