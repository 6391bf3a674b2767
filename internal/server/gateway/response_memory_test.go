package gateway

import (
	"context"
	"testing"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

// BenchmarkEncodeResponse compares the encoding of a small response with and without its charge.
func BenchmarkEncodeResponse(b *testing.B) {
	response := &umbrav1.SubmitTaskResponse{Task: &umbrav1.Task{Tenant: "tenant", RequestId: "request", Cell: "p0-c0", Decision: &umbrav1.Decision{Version: 1}}}
	codec, meter := boundedGRPCCodec{encoding.GetCodecV2(proto.Name)}, &CallMeter{connection: &trackedConn{gateway: &Gateway{memory: newMemoryPool()}}}
	ctx := context.WithValue(b.Context(), meterKey{}, meter)
	b.Run("plain", func(b *testing.B) {
		for b.Loop() {
			encoded, _ := codec.CodecV2.Marshal(response)
			encoded.Free()
		}
	})
	b.Run("charged", func(b *testing.B) {
		for b.Loop() {
			charged, _ := newChargedResponse(ctx, response)
			encoded, _ := codec.Marshal(charged)
			encoded.Free()
		}
	})
}
