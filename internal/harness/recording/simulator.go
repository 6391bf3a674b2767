package recording

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
)

// Simulator is a client of a cluster's simulator.
type Simulator struct {
	umbrav1.SimulatorServiceClient
	Connection *grpc.ClientConn
}

// DialSimulator connects to config.SimulatorEndpoint as the operator.
func DialSimulator(config *client.Config) (*Simulator, error) {
	if config.SimulatorEndpoint == "" {
		return nil, errors.New("the configuration has no simulator_endpoint")
	}
	address, err := client.ParseEndpoint(config.SimulatorEndpoint)
	if err != nil {
		return nil, fmt.Errorf("simulator_endpoint: %w", err)
	}
	tlsConfig, err := config.LoadTLS()
	if err != nil {
		return nil, err
	}
	connection, err := grpc.NewClient("passthrough:///"+address,
		append(client.NewDialOptions(tlsConfig), grpc.WithDefaultCallOptions(client.NewTokenOption(config.SelectToken(""))))...)
	if err != nil {
		return nil, err
	}
	return &Simulator{umbrav1.NewSimulatorServiceClient(connection), connection}, nil
}

// RecordObservations records the simulator's meter samples and job events until ctx ends.
// With a Tenant, it records only that tenant's events, and only the samples that exceed a limit.
func (r *Recorder) RecordObservations(ctx context.Context, simulator *Simulator) {
	stream, err := simulator.Observe(ctx, &umbrav1.ObserveRequest{JobEventTenant: r.Tenant, OnlyExcesses: r.Tenant != ""})
	for err == nil {
		var response *umbrav1.ObserveResponse
		if response, err = stream.Recv(); err == nil {
			r.WriteRecord(r.ConvertObservation(response))
		}
	}
	if ctx.Err() == nil {
		r.AddError(fmt.Errorf("observe the simulator: %w", err))
	}
}
