package client

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

// releaseChecker withholds a request from a server of release 0.1.0 if that would misread it. Protobuf skips
// unknown fields, so such a server would start a task before its dependencies, and match every task to a group.
type releaseChecker struct {
	serverCount int

	mutex sync.Mutex
	// isCurrent holds the servers that have answered. One that was false is asked again, and so is any after its connection has ended.
	isCurrent map[*grpc.ClientConn]bool
}

func newReleaseChecker(serverCount int) *releaseChecker {
	return &releaseChecker{serverCount: serverCount, isCurrent: map[*grpc.ClientConn]bool{}}
}

// findNewField returns the name of a field that changes the meaning of request and that 0.1.0 lacks, or "".
func findNewField(request any) string {
	switch request := request.(type) {
	case *umbrav1.SubmitTasksRequest:
		for _, element := range request.Requests {
			if name := findNewSpecField(element.GetSpec()); name != "" {
				return name
			}
		}
	case interface{ GetSpec() *umbrav1.TaskSpec }:
		return findNewSpecField(request.GetSpec())
	case interface{ GetFilter() *umbrav1.TaskFilter }:
		filter := request.GetFilter()
		return cmp.Or(nameIfSet("filter.group", filter.GetGroup() != ""), nameIfSet("filter.request_id_substring", filter.GetRequestIdSubstring() != ""))
	case interface{ GetCheckpointState() bool }:
		return nameIfSet("checkpoint_state", request.GetCheckpointState())
	case *umbrav1.CreateArtifactRequest:
		return nameIfSet("is_directory", request.IsDirectory)
	case *umbrav1.UpdatePolicyRequest:
		policy := request.Policy
		return nameIfSet("a mean time between failures", cmp.Or(policy.GetCellResetMtbf(), policy.GetCellLossMtbf(), policy.GetPlatformLossMtbf()) != nil)
	}
	return ""
}

func findNewSpecField(spec *umbrav1.TaskSpec) string {
	return cmp.Or(
		nameIfSet("spec.depends_on", len(spec.GetDependsOn()) > 0),
		nameIfSet("spec.inputs.task", slices.ContainsFunc(spec.GetInputs(), func(input *umbrav1.Input) bool { return input.GetTask() != "" })),
		nameIfSet("spec.array", spec.GetArray() != nil),
		nameIfSet("spec.group", spec.GetGroup() != ""),
		nameIfSet("spec.image", spec.GetImage() != ""),
		nameIfSet("spec.exec.secrets", len(spec.GetExec().GetSecrets()) > 0),
		nameIfSet("spec.stop_signal", spec.GetStopSignal() != ""),
		nameIfSet("spec.checkpoint_mode", spec.GetCheckpointMode() != umbrav1.CheckpointMode_CHECKPOINT_MODE_UNSPECIFIED),
	)
}

func nameIfSet(name string, isSet bool) string {
	if isSet {
		return name
	}
	return ""
}

// checkRequest returns an error unless the server of connection understands request. Its code is Unavailable,
// so that the call moves to another server, or finalCode once every server has been found to run 0.1.0.
func (r *releaseChecker) checkRequest(ctx context.Context, connection *grpc.ClientConn, request any, finalCode codes.Code) error {
	fieldName := findNewField(request)
	if fieldName == "" || r.isKnownCurrent(connection) {
		return nil
	}
	// The method is as new as the fields, and needs no token.
	_, err := umbrav1.NewClusterServiceClient(connection).ListRevokedServers(ctx, &umbrav1.ListRevokedServersRequest{})
	if err != nil && status.Code(err) != codes.Unimplemented {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil && !r.isCurrent[connection] {
		go r.forgetAfterDisconnection(connection)
	}
	if r.isCurrent[connection] = err == nil; err == nil {
		return nil
	}
	code := codes.Unavailable
	if len(r.isCurrent) == r.serverCount && !slices.Contains(slices.Collect(maps.Values(r.isCurrent)), true) {
		code = finalCode
	}
	return status.Errorf(code, "%s needs every server to run this release, and %s runs 0.1.0", fieldName, strings.TrimPrefix(connection.Target(), targetPrefix))
}

// forgetAfterDisconnection drops the answer of a server that may restart with another release. Closing the client ends it too.
func (r *releaseChecker) forgetAfterDisconnection(connection *grpc.ClientConn) {
	connection.WaitForStateChange(context.Background(), connectivity.Ready)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.isCurrent, connection)
}

func (r *releaseChecker) isKnownCurrent(connection *grpc.ClientConn) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isCurrent[connection] && connection.GetState() == connectivity.Ready
}

func (r *releaseChecker) interceptCall(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	if err := r.checkRequest(ctx, connection, request, codes.FailedPrecondition); err != nil {
		return err
	}
	return invoke(ctx, method, request, response, connection, options...)
}

func (r *releaseChecker) interceptStream(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
	checked := &checkedStream{checker: r, connection: connection, finalCode: codes.FailedPrecondition}
	if description.ClientStreams {
		checked.finalCode = codes.Unavailable // The error is also that of earlier requests, which may have taken effect.
	}
	checked.ctx, checked.cancel = context.WithCancel(ctx)
	var err error
	checked.ClientStream, err = open(checked.ctx, description, connection, method, options...)
	if err != nil {
		checked.cancel()
		return nil, err
	}
	return checked, nil
}

// checkedStream ends at a request that its checker refuses. RecvMsg then returns the cause, as it does for any failed SendMsg.
type checkedStream struct {
	grpc.ClientStream
	checker    *releaseChecker
	connection *grpc.ClientConn
	finalCode  codes.Code
	ctx        context.Context
	cancel     context.CancelFunc
	refusal    atomic.Pointer[error]
}

func (s *checkedStream) SendMsg(request any) error {
	if err := s.checker.checkRequest(s.ctx, s.connection, request, s.finalCode); err != nil {
		// If ctx has ended, the stream has an error of its own.
		if s.ctx.Err() == nil {
			s.refusal.Store(new(err))
		}
		s.cancel()
		return err
	}
	return s.ClientStream.SendMsg(request)
}

func (s *checkedStream) RecvMsg(response any) error {
	err := s.ClientStream.RecvMsg(response)
	if err == nil {
		return nil
	}
	s.cancel()
	if refusal := s.refusal.Load(); refusal != nil {
		return *refusal
	}
	return err
}
