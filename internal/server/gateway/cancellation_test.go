package gateway

import (
	"context"
	"net"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/stats"
	"google.golang.org/grpc/tap"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
)

type emptyTaskService struct {
	umbrav1.UnimplementedTaskServiceServer
}

func (emptyTaskService) GetTask(context.Context, *umbrav1.GetTaskRequest) (*umbrav1.GetTaskResponse, error) {
	return &umbrav1.GetTaskResponse{}, nil
}

// headerHook is a stats.Handler that runs between the header of a response and its message.
type headerHook func(context.Context)

func (h headerHook) HandleRPC(ctx context.Context, event stats.RPCStats) {
	if _, isHeader := event.(*stats.OutHeader); isHeader {
		h(ctx)
	}
}
func (headerHook) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context   { return ctx }
func (headerHook) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }
func (headerHook) HandleConn(context.Context, stats.ConnStats)                       {}

// serveEmptyTasks returns a client of a gRPC server that charges its responses to the memory of g.
func serveEmptyTasks(t *testing.T, g *Gateway, options ...grpc.ServerOption) umbrav1.TaskServiceClient {
	tracked := &trackedConn{gateway: g}
	server := grpc.NewServer(append(options, grpc.ForceServerCodecV2(boundedGRPCCodec{encoding.GetCodecV2("proto")}),
		grpc.InTapHandle(func(ctx context.Context, _ *tap.Info) (context.Context, error) {
			return context.WithValue(ctx, meterKey{}, &CallMeter{connection: tracked}), nil
		}))...)
	server.RegisterService(decodeIntoTargets(umbrav1.TaskService_ServiceDesc), emptyTaskService{})
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	connection := require.Value(grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials())))
	t.Cleanup(func() { connection.Close() })
	return umbrav1.NewTaskServiceClient(connection)
}

func TestResponseToACallThatIsCancelledMeanwhileIsReleased(t *testing.T) {
	g := &Gateway{memory: newMemoryPool()}
	ctx, cancel := context.WithCancel(t.Context())
	isResetHandled := make(chan struct{})
	client := serveEmptyTasks(t, g, grpc.StatsHandler(headerHook(func(context.Context) {
		if ctx.Err() == nil {
			cancel()
			<-isResetHandled
		}
	})))

	if _, err := client.GetTask(ctx, &umbrav1.GetTaskRequest{}); err == nil {
		t.Fatal("the cancelled call succeeded")
	}
	// The server handles the frames of a connection in order, so this call follows the reset of the first.
	require.Value(client.GetTask(t.Context(), &umbrav1.GetTaskRequest{}))
	close(isResetHandled)

	require.WaitUntil(t, "no response is charged", func() bool { return g.memory.ReadUsage().Held == 0 })
}
