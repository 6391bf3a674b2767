package server

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
)

var extremeRoundCount = flag.Int("extremes.rounds", 600, "number of requests of TestExtremeRequestsGetAnAnswer")

// extremeValues fills messages with values at the edges of their fields' ranges.
type extremeValues struct{ *rand.Rand }

func pickOne[T any](e extremeValues, choices ...T) T { return choices[e.IntN(len(choices))] }

// modifyMessage changes about one field of message.
func (e extremeValues) modifyMessage(message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	for fields.Len() > 0 {
		switch field := fields.Get(e.IntN(fields.Len())); {
		case field.IsMap():
			message.Mutable(field).Map().Set(e.drawScalar(field.MapKey()).MapKey(), e.drawScalar(field.MapValue()))
		case field.IsList() && field.Message() != nil:
			if list := message.Mutable(field).List(); list.Len() > 0 {
				e.modifyMessage(list.Get(0).Message())
			} else {
				e.modifyMessage(list.AppendMutable().Message())
			}
		case field.IsList():
			message.Mutable(field).List().Append(e.drawScalar(field))
		case field.Message() != nil:
			e.modifyMessage(message.Mutable(field).Message())
		default:
			message.Set(field, e.drawScalar(field))
		}
		if e.IntN(3) > 0 {
			return
		}
	}
}

func (e extremeValues) drawScalar(field protoreflect.FieldDescriptor) protoreflect.Value {
	integer := pickOne[int64](e, 0, 1, -1, 3, 1e6, 365*86400, 253402300799, -62135596800, 1<<50, math.MaxInt64, math.MinInt64)
	switch field.Kind() {
	case protoreflect.StringKind:
		return protoreflect.ValueOf(pickOne(e, "", "p0", "p1-c0", "job", testTenant, "\x00", "../é", "e30", strings.Repeat("x", 300)))
	case protoreflect.BytesKind:
		return protoreflect.ValueOf([]byte("data"))
	case protoreflect.DoubleKind:
		return protoreflect.ValueOf(pickOne(e, 0, 1e-9, 0.5, 1700, 1e5, 1e9, -1, math.MaxFloat64, math.NaN()))
	case protoreflect.BoolKind:
		return protoreflect.ValueOf(integer > 0)
	case protoreflect.EnumKind:
		return protoreflect.ValueOf(protoreflect.EnumNumber(integer))
	case protoreflect.Int32Kind:
		return protoreflect.ValueOf(int32(integer))
	case protoreflect.Uint32Kind:
		return protoreflect.ValueOf(uint32(integer))
	case protoreflect.Uint64Kind:
		return protoreflect.ValueOf(uint64(integer))
	default:
		return protoreflect.ValueOf(integer)
	}
}

// drawRequest returns a method, and a request for it that is valid but for a few fields.
func (e extremeValues) drawRequest(round int) (method string, request proto.Message) {
	switch round % 4 {
	case 0, 1:
		spec := proto.CloneOf(newTestSpec(pickOne(e, 1, 100, 1500.0)))
		e.modifyMessage(spec.ProtoReflect())
		return umbrav1.TaskService_SubmitTask_FullMethodName, &umbrav1.SubmitTaskRequest{Tenant: testTenant, RequestId: pickOne(e, "job", fmt.Sprint(round), fmt.Sprint(round)), Spec: spec}
	case 2:
		cell := &umbrav1.CellTelemetry{Cell: "p0-c0", Platform: "p0", PowerLimitWatts: 2000, HeatLimitWatts: 1900, RatedPowerWatts: 2000, RatedHeatWatts: 1900, BackplaneBitsPerSecond: 1e9}
		e.modifyMessage(cell.ProtoReflect())
		return umbrav1.TelemetryService_PublishTelemetry_FullMethodName, &umbrav1.PublishTelemetryRequest{
			Incarnation: math.MaxUint64, Sequence: uint64(round), ValidUntil: pickOne(e, testDeadline, testDeadline, &timestamppb.Timestamp{}), Cells: []*umbrav1.CellTelemetry{cell},
		}
	}
	serviceName := pickOne(e, "Task", "Fleet", "Tenant", "Token", "Policy", "Artifact", "Output", "Cluster")
	service := require.Value(protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName("umbra.v1." + serviceName + "Service"))).(protoreflect.ServiceDescriptor)
	selected := service.Methods().Get(e.IntN(service.Methods().Len()))
	if selected.IsStreamingServer() || selected.Name() == "RotateAuthority" {
		return e.drawRequest(round)
	}
	message := dynamicpb.NewMessage(selected.Input())
	if field := selected.Input().Fields().ByName("tenant"); field != nil {
		message.Set(field, protoreflect.ValueOf(testTenant))
	}
	e.modifyMessage(message)
	return fmt.Sprintf("/%s/%s", service.FullName(), selected.Name()), message
}

func TestExtremeRequestsGetAnAnswer(t *testing.T) {
	t.Parallel()
	c, values := startShardedFleet(t), extremeValues{rand.New(rand.NewPCG(1, 2))}
	codeCounts := map[codes.Code]int{}
	for round := range *extremeRoundCount {
		method, request := values.drawRequest(round)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		err := c.Operator.Connection(0).Invoke(ctx, method, request, &emptypb.Empty{}, client.NewTokenOption(c.Config.OperatorToken))
		cancel()
		code := status.Code(err)
		if codeCounts[code]++; code == codes.Unknown || code == codes.Internal || code == codes.DeadlineExceeded {
			t.Errorf("%s %v: %v", method, request, err)
		}
	}
	if count := regexp.MustCompile(`planner_errors_total{.*} [^0].*`).FindString(newMonitor(t, c).readMetrics(t.Context())); count != "" {
		t.Errorf("%s, expected 0", count)
	}
	if codeCounts[codes.OK] == 0 || codeCounts[codes.InvalidArgument] == 0 {
		t.Errorf("codes = %v, expected both accepted and refused requests", codeCounts)
	}
}

func TestUndecodableGRPCRequestIsAnInvalidArgument(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	batch := &umbrav1.SubmitTasksRequest{Requests: []*umbrav1.SubmitTaskRequest{{Spec: &umbrav1.TaskSpec{Cells: make([]string, 1<<20)}}}}
	requireCode(t, codes.InvalidArgument, getError(c.tenant.Tasks.SubmitTaskBatch(ctx, batch)))
	stream := require.Value(c.tenant.Tasks.SubmitTasks(ctx))
	requireCode(t, codes.OK, stream.Send(batch))
	requireCode(t, codes.InvalidArgument, getError(stream.Recv()))

	truncated := &emptypb.Empty{}
	truncated.ProtoReflect().SetUnknown([]byte("\x0a\x05a"))
	requireCode(t, codes.InvalidArgument, c.tenant.Invoke(ctx, umbrav1.TaskService_GetTask_FullMethodName, truncated, &emptypb.Empty{}))
}
