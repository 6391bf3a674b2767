package main

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"github.com/kobalt-orbital/umbra/internal/agent"
	"github.com/kobalt-orbital/umbra/internal/base/cpulimit"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/driver/exec"
)

type agentFlags struct {
	config                                agent.Config
	credentialsDirectory, faultSocket     string
	listenAddress, metricsListenAddress   string
	execConfig                            exec.Config
	isExecDisabled, isProcessModeDisabled bool
	logLevel                              slog.Level
}

func newAgentCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "agent",
		Short: "Run the jobs and store the checkpoints of the cells that the credentials name",
		Example: `  umbra agent --credentials-dir /etc/umbra/p0-c3 --data-dir /var/lib/umbra/agent \
    --hardware 127.0.0.1:7445 --listen 10.0.1.3:7444`,
		Args: cobra.NoArgs,
	}
	options := agentFlags{config: agent.Config{ScrubInterval: agent.DefaultScrubInterval}}
	config, flags := &options.config, command.Flags()
	flags.StringVar(&options.credentialsDirectory, "credentials-dir", "", "`directory` with the agent's credentials, outside --data-dir")
	flags.StringVar(&config.DataDirectory, "data-dir", "", "`directory` for checkpoints and running jobs")
	flags.StringVar(&config.HardwareAddress, "hardware", "", "`address` of the sensor: the simulator or a hardware adapter")
	flags.BoolVar(&config.IsGround, "ground", false, "the cells are on the ground: they store copies, run no job and need no sensor")
	flags.StringVar(&options.listenAddress, "listen", "127.0.0.1:0", "`address` for checkpoint transfers")
	flags.StringVar(&config.TransferAddress, "advertise", "", "`address` at which other nodes reach --listen (default: --listen)")
	flags.StringVar(&config.Platform, "platform", "", "`name` of the cells' platform (default: a cell's name up to its last hyphen)")
	flags.Var(newBytesValue(&config.StorageBytes), "storage", "storage that each cell offers (default: 70% of the file system)")
	flags.Var(newBytesValue(&config.MemoryBytes), "memory", "memory that each cell offers (default: 70% of the machine's)")
	flags.Var(newDurationValue(&config.ScrubInterval), "scrub-interval", "time in which every stored copy is read and checked once")
	flags.StringVar(&options.metricsListenAddress, "metrics-listen", "", "`address` that serves /metrics over plain HTTP (default: none)")
	flags.BoolVar(&options.execConfig.AllowNetwork, "allow-network", false, "give exec jobs the host's network")
	flags.BoolVar(&options.execConfig.DisableCgroups, "disable-cgroups", false, "create no cgroups, and poll the limits of jobs")
	flags.BoolVar(&options.isExecDisabled, "disable-exec", false, "run only synthetic jobs")
	flags.BoolVar(&options.isProcessModeDisabled, "disable-process-mode", false, "run no job in process mode, even if runsc is on the PATH")
	applyCapabilities := addCapabilityFlags(command, &options)
	addLogLevelFlag(command, &options.logLevel)
	flags.IntVar(&config.CellsPerSession, "cells-per-session", 0, "open a connection for every `count` cells, to load the servers as smaller processes would")
	flags.BoolFunc("session-per-cell", "the same as --cells-per-session 1", func(value string) error {
		isSet, err := strconv.ParseBool(value)
		if isSet {
			config.CellsPerSession = 1
		}
		return err
	})
	addFaultSocketFlag(command, &options.faultSocket)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if options.credentialsDirectory == "" || config.DataDirectory == "" || config.HardwareAddress == "" && !config.IsGround {
			return newUsageError("--credentials-dir, --data-dir and --hardware are required; --ground needs no --hardware")
		}
		if err := applyCapabilities(); err != nil {
			return exitError{err, exitUsage}
		}
		return runAgent(command, options)
	}
	return command
}

func runAgent(command *cobra.Command, options agentFlags) (err error) {
	config := options.config
	config.Logger = newServiceLogger(command, options.logLevel)
	if config.Credentials, err = pki.LoadCredentials(options.credentialsDirectory); err != nil {
		return err
	}
	if cellCount := len(config.Credentials.Identity().Cells); cellCount > 1 && command.Flags().Changed("device-spec") {
		return newUsageError("--device-spec needs an agent of one cell, and the credentials name %d", cellCount)
	}
	config.CPULimiter = cpulimit.Process
	config.BeginWork = newMaxProcsController(len(config.Credentials.Identity().Cells)).beginWork
	for {
		if err = serveCells(command.Context(), config, options); !errors.Is(err, agent.ErrPlatformMoved) {
			return err
		}
		config.Logger.Warn("restarting the cells", "error", err)
	}
}

// serveCells completes config with the listeners and the driver, and runs the agent.
func serveCells(ctx context.Context, config agent.Config, options agentFlags) error {
	registry := prometheus.NewRegistry()
	injector, err := openFaultSocket(options.faultSocket, config.Logger, registry)
	if err != nil {
		return err
	}
	defer injector.Close()
	config.Dial = injector.DialContext
	config.WrapTransfer = injector.WrapTransfer
	config.Disk = injector
	config.ReachPoint = injector.ReachPoint
	config.WallClock = injector.Now
	if config.Listener, err = net.Listen("tcp", options.listenAddress); err != nil {
		return err
	}
	defer config.Listener.Close()
	if config.TransferAddress == "" && config.Listener.Addr().(*net.TCPAddr).IP.IsUnspecified() {
		return newUsageError("--listen is %s, which other nodes cannot dial: pass --advertise", options.listenAddress)
	}
	config.TransferAddress = cmp.Or(config.TransferAddress, config.Listener.Addr().String())
	config.Listener = injector.WrapListener(config.Listener)
	if options.metricsListenAddress != "" {
		listener, err := net.Listen("tcp", options.metricsListenAddress)
		if err != nil {
			return err
		}
		registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
		config.Metrics = registry
		server := &http.Server{Handler: promhttp.HandlerFor(registry, promhttp.HandlerOpts{}), ReadHeaderTimeout: 10 * time.Second}
		defer server.Close()
		go server.Serve(listener) //nolint:errcheck // It returns only when it is closed.
	}
	options.execConfig.PrivateDirectories = []string{options.credentialsDirectory, config.DataDirectory}
	if !options.isProcessModeDisabled {
		options.execConfig.EngineDirectory = filepath.Join(config.DataDirectory, "engine")
	}
	if config.IsGround {
		config.ExecUnavailable = "the agent runs with --ground"
	} else if options.isExecDisabled {
		config.ExecUnavailable = "the agent runs with --disable-exec"
	} else if execDriver, err := exec.New(options.execConfig); err != nil {
		config.ExecUnavailable = err.Error()
	} else {
		config.ExecDriver, config.AwaitEngine = execDriver, execDriver.AwaitEngine
		config.Engine, config.EngineUnavailable = execDriver.DescribeEngine()
		config.Limiter = execDriver.DescribeLimiter()
	}
	return agent.Run(ctx, config)
}
