package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
)

func newLimitCommand() *cobra.Command {
	return newClientGroup("limit", "Change the simulated power and heat limits", "  umbra limit set --target p0 --power-factor 0.65",
		newLimitSetCommand())
}

func newLimitSetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set",
		Short: "Move the limits of platforms or cells to a multiple of their nominal values",
		Example: `  umbra limit set --target p0 --power-factor 0.65 --ramp 90s
  umbra limit set --target p1,p2-c5 --heat-factor 80% --notice 5m
  umbra limit set --target p0 --power-factor 1`,
		Args: cobra.NoArgs,
	}
	var (
		request                 umbrav1.InjectLimitRequest
		powerFactor, heatFactor float64
		ramp, notice            time.Duration
	)
	flags := command.Flags()
	flags.StringSliceVar(&request.Targets, "target", nil, "platform and cell `names`")
	flags.Var(newFractionValue(&powerFactor), "power-factor", "new power limit as a multiple of the nominal one")
	flags.Var(newFractionValue(&heatFactor), "heat-factor", "new heat limit as a multiple of the nominal one")
	flags.Var(newDurationValue(&ramp), "ramp", "length of the linear ramp (default: a step)")
	flags.Var(newDurationValue(&notice), "notice", "publish a forecast now and start the change this much later")
	command.MarkFlagsOneRequired("target")
	command.MarkFlagsOneRequired("power-factor", "heat-factor")
	command.RunE = runConnected(connectToSimulator, func(command *cobra.Command, simulator *connection, _ []string) error {
		request.Ramp, request.Notice = durationpb.New(ramp), durationpb.New(notice)
		if flags.Changed("power-factor") {
			request.PowerFactor = &powerFactor
		}
		if flags.Changed("heat-factor") {
			request.HeatFactor = &heatFactor
		}
		response, err := umbrav1.NewSimulatorServiceClient(simulator).InjectLimit(command.Context(), &request)
		return printOutcome(command, response, err, "The limits of %s change from %s.", formatCount(int(response.GetCellCount()), "cell"), formatTime(response.GetStartTime()))
	})
	return command
}

// connectToSimulator is connectAsOperator with the simulator as the only endpoint.
func connectToSimulator(command *cobra.Command) (*connection, error) {
	config, err := loadConfig(command)
	if err != nil {
		return nil, err
	}
	if config.SimulatorEndpoint == "" {
		return nil, errors.New("the configuration has no simulator_endpoint: without a simulator, limits come from the platforms' telemetry")
	}
	return newConnection(&client.Config{Endpoints: []string{config.SimulatorEndpoint}, CAFile: config.CAFile}, selectOperatorToken(config, ""), "")
}
