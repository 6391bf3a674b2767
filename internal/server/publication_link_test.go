package server

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/hardware"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/scenario"
	"github.com/kobalt-orbital/umbra/internal/simulator/link"
)

// countingListener counts the bytes that its connections have read.
type countingListener struct {
	net.Listener
	byteCount *atomic.Int64
}

type countingConnection struct {
	net.Conn
	byteCount *atomic.Int64
}

func (l countingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return countingConnection{connection, l.byteCount}, err
}

func (c countingConnection) Read(data []byte) (int, error) {
	byteCount, err := c.Conn.Read(data)
	c.byteCount.Add(int64(byteCount))
	return byteCount, err
}

// newCutRequest returns a publication that cuts the 16 cells of p0 to 1,300 W, with forecasts of stepCount steps.
func newCutRequest(stepCount int) *umbrav1.PublishTelemetryRequest {
	request := &umbrav1.PublishTelemetryRequest{Incarnation: 1, Sequence: 2, ValidUntil: testDeadline}
	for cellIndex := range 16 {
		cell := &umbrav1.CellTelemetry{Cell: fmt.Sprint("p0-c", cellIndex), Platform: "p0", PowerLimitWatts: 1300, HeatLimitWatts: 1900}
		for stepIndex := range stepCount {
			start := timestamppb.New(testDeadline.AsTime().Add(time.Duration(stepIndex) * time.Minute))
			cell.Forecast = append(cell.Forecast, &umbrav1.ForecastStep{Start: start, PowerLimitWatts: float64(1000 + stepIndex), HeatLimitWatts: 1900})
		}
		request.Cells = append(request.Cells, cell)
	}
	return request
}

func (c *testCluster) getPowerLimit(cell string) float64 {
	return require.Value(c.operator.Fleet.GetCell(c.t.Context(), &umbrav1.GetCellRequest{Cell: cell})).Cell.PowerLimitWatts
}

func TestHardwareNodeCompressesItsPublications(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{})
	c.killServer("s0")
	var receivedBytes atomic.Int64
	listen := c.nodes["s0"].config.Listen
	c.nodes["s0"].config.Listen = func(network, address string) (net.Listener, error) {
		listener, err := listen(network, address)
		return countingListener{listener, &receivedBytes}, err
	}
	c.startServer("s0")
	c.waitUntilShardsAreReachable()
	credentialsDirectory := t.TempDir()
	require.Value(c.secrets.IssueCredentials(credentialsDirectory, pki.Identity{Role: pki.RoleHardware, Name: "p0"}))
	node := require.Value(hardware.Open(credentialsDirectory))
	defer node.Close()
	request := newCutRequest(1000)

	require.Value(node.Telemetry.PublishTelemetry(t.Context(), request))

	if byteCount, limit := receivedBytes.Load(), c.getPowerLimit("p0-c15"); byteCount >= int64(proto.Size(request))/2 || limit != 1300 {
		t.Errorf("the server has read %d bytes and has a limit of %g W, expected under half of %d bytes and 1300 W", byteCount, limit, proto.Size(request))
	}
}

// relayHandshake forwards all that publisher sends, but of what server sends only its part of the TLS handshake.
func relayHandshake(publisher, server net.Conn) {
	defer server.Close()
	defer publisher.Close()
	var hasServerAnswered, isHandshakeDone atomic.Bool
	go func() {
		buffer := make([]byte, 64<<10)
		for byteCount, err := server.Read(buffer); err == nil && !isHandshakeDone.Load(); byteCount, err = server.Read(buffer) {
			hasServerAnswered.Store(true)
			_, _ = publisher.Write(buffer[:byteCount]) // The other direction reports a failure.
		}
	}()
	buffer := make([]byte, 64<<10)
	for byteCount, err := publisher.Read(buffer); err == nil; byteCount, err = publisher.Read(buffer) {
		isHandshakeDone.Store(hasServerAnswered.Load())
		_, _ = server.Write(buffer[:byteCount]) // The limit shows a failure.
	}
}

func TestHardwareNodePublishesWithoutAwaitingTheServersSettings(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{})
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	go func() {
		for publisher, err := listener.Accept(); err == nil; publisher, err = listener.Accept() {
			if server, err := net.Dial("tcp", c.nodes["s0"].address); err == nil {
				go relayHandshake(publisher, server)
			}
		}
	}()
	credentialsDirectory := t.TempDir()
	credentials := require.Value(c.secrets.IssueCredentials(credentialsDirectory, pki.Identity{Role: pki.RoleHardware, Name: "p0"}))
	bundle := credentials.Bundle()
	bundle.ServerAddresses = []string{listener.Addr().String()}
	require.NoError(t, credentials.Update(bundle))
	node := require.Value(hardware.Open(credentialsDirectory))
	defer node.Close()

	// The call ends before the node's first renewal, which would give it the server's own address.
	ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
	defer cancel()

	go node.Telemetry.PublishTelemetry(ctx, newCutRequest(0)) //nolint:errcheck // No answer arrives.

	require.WaitUntil(t, "the cut has committed", func() bool {
		response, err := c.operator.Fleet.GetCell(t.Context(), &umbrav1.GetCellRequest{Cell: "p0-c0"})
		return err == nil && response.Cell.PowerLimitWatts == 1300
	})
}

// newDelayingDialer returns a dialer whose connections have the given round trip.
func newDelayingDialer(t *testing.T, roundTrip time.Duration) func(context.Context, string) (net.Conn, error) {
	state := scenario.LinkState{LinkConditions: scenario.LinkConditions{RoundTripSeconds: roundTrip.Seconds()}}
	path := link.Path{{GetState: func() scenario.LinkState { return state }}}
	forward := func(reader, writer net.Conn) {
		stream := path.OpenStream(t.Context(), func(data []byte) error { return getError(writer.Write(data)) })
		_, _ = io.Copy(stream, reader) // The other end reports a failure.
		_ = stream.Close()
		writer.Close()
	}
	return func(ctx context.Context, address string) (net.Conn, error) {
		if err := (link.Route{Outbound: path, Inbound: path}).Connect(ctx); err != nil {
			return nil, err
		}
		server, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		dialed, relayed := net.Pipe()
		go forward(relayed, server)
		go forward(server, relayed)
		return dialed, nil
	}
}

func TestCutCommitsWithinFiveSecondsOfContact(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{})
	c.publishCells("p0")
	// A long gap has ended every connection, as for a new client.
	options := client.Options{DialOptions: []grpc.DialOption{
		grpc.WithContextDialer(newDelayingDialer(t, 1500*time.Millisecond)), grpc.WithConnectParams(grpc.ConnectParams{MinConnectTimeout: time.Minute}),
	}}
	contactAt := time.Now()
	publisher := require.Value(client.New(c.config, options))
	defer publisher.Close()

	go publisher.Telemetry.PublishTelemetry(t.Context(), newCutRequest(0)) //nolint:errcheck // The limit shows the outcome.

	require.WaitUntil(t, "the cut has committed", func() bool { return c.getPowerLimit("p0-c0") == 1300 })
	var violation error
	if delay := time.Since(contactAt); delay > 5*time.Second {
		violation = fmt.Errorf("the cut committed %v after the contact, expected at most 5 s", delay)
	}
	require.ExpectedFailure(t, "long-gap-delays-cut", violation)
}
