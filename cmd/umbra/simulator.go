package main

import (
	"cmp"
	"log/slog"
	"net"

	"github.com/spf13/cobra"

	"github.com/kobalt-orbital/umbra/hardware"
	"github.com/kobalt-orbital/umbra/internal/cluster/enroll"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/fault"
	"github.com/kobalt-orbital/umbra/internal/scenario"
	"github.com/kobalt-orbital/umbra/internal/simulator"
)

type simulatorFlags struct {
	config                                simulator.Config
	credentialsDirectory, fleetLine       string
	listenAddress, backplaneListenAddress string
	linkSocket                            string
}

func newSimulatorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "simulator",
		Short: "Simulate the platforms' orbits, power, heat and backplanes",
		Example: `  umbra simulator --credentials-dir /etc/umbra/simulator --data-dir /var/lib/umbra/simulator \
    --listen 10.0.0.9:7445 --backplane-listen 10.0.0.9:7446 --platforms 40 --tle-file iridium-next.tle`,
		Args: cobra.NoArgs,
	}
	options := simulatorFlags{config: simulator.Config{Fleet: scenario.NewFleet(40, 16), Validity: simulator.DefaultValidity}}
	flags := command.Flags()
	flags.StringVar(&options.credentialsDirectory, "credentials-dir", "", "`directory` with the credentials of a hardware node")
	flags.StringVar(&options.config.DataDirectory, "data-dir", "", "`directory` that keeps injected changes across restarts")
	flags.StringVar(&options.listenAddress, "listen", "127.0.0.1:7445", "`address` for agents' sensors and operators")
	flags.StringVar(&options.backplaneListenAddress, "backplane-listen", "127.0.0.1:7446", "`address` of the backplane proxy")
	flags.StringVar(&options.config.BackplaneAddress, "backplane-advertise", "", "`address` at which agents reach the proxy (default: --backplane-listen)")
	flags.BoolVar(&options.config.HasDirectTransfers, "direct-transfers", false, "let cells bypass the proxy, which then neither caps nor meters their transfers")
	options.config.CoreWatts = hardware.DefaultCoreMilliwatts / 1000.0
	flags.Var(newWattsValue(&options.config.CoreWatts), "core-power", "what one busy core draws")
	flags.Var(newDurationValue(&options.config.Validity), "validity", "how long a publication holds")
	flags.StringVar(&options.fleetLine, "fleet", "", "a scenario's fleet line, as `JSON`, in place of the other fleet flags")
	flags.StringVar(&options.linkSocket, "link-socket", "", "`path` of a Unix socket through which tests' processes use the emulated ground links")
	cobra.CheckErr(flags.MarkHidden("link-socket"))
	applyOrbitFlags := addFleetFlags(command, &options.config.Fleet)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if options.credentialsDirectory == "" || options.config.DataDirectory == "" {
			return newUsageError("--credentials-dir and --data-dir are required")
		}
		err := applyOrbitFlags()
		if options.fleetLine != "" {
			options.config.Fleet, err = scenario.ParseFleet(options.fleetLine)
		}
		if err != nil {
			return err
		}
		return runSimulator(command, options)
	}
	return command
}

func runSimulator(command *cobra.Command, options simulatorFlags) error {
	node, err := pki.LoadCredentials(options.credentialsDirectory)
	if err != nil {
		return err
	}
	cluster, err := enroll.Connect(node)
	if err != nil {
		return err
	}
	defer cluster.Close()
	apiListener, err := net.Listen("tcp", options.listenAddress)
	if err != nil {
		return err
	}
	defer apiListener.Close()
	backplaneListener, err := net.Listen("tcp", options.backplaneListenAddress)
	if err != nil {
		return err
	}
	defer backplaneListener.Close()

	config := options.config
	if config.BackplaneAddress == "" && backplaneListener.Addr().(*net.TCPAddr).IP.IsUnspecified() {
		return newUsageError("--backplane-listen is %s, which agents cannot dial: pass --backplane-advertise", options.backplaneListenAddress)
	}
	config.BackplaneAddress = cmp.Or(config.BackplaneAddress, backplaneListener.Addr().String())
	if options.linkSocket != "" {
		if config.Fleet.GroundLink == nil {
			return newUsageError("--link-socket requires a --fleet with ground_link")
		}
		if config.LinkListener, err = fault.ListenUnix(options.linkSocket); err != nil {
			return err
		}
	}
	config.Logger = slog.New(slog.NewJSONHandler(command.ErrOrStderr(), nil))
	config.Logger.Info("serving", "address", apiListener.Addr().String(), "backplane_address", config.BackplaneAddress, "cell_count", config.Fleet.CountCells())
	return simulator.Serve(command.Context(), config, node, cluster, apiListener, backplaneListener)
}
