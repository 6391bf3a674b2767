package devcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/durable"
	"github.com/kobalt-orbital/umbra/internal/cluster/auth"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/fault"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

const (
	layoutFileName = "layout.json"
	layoutVersion  = 1
	loopbackHost   = "127.0.0.1"
	simulatorName  = "simulator"

	// Each process has an entry in these subdirectories. Credentials are apart
	// from data, so a process whose disk is wiped keeps its identity.
	credentialsDirectoryName = "credentials"
	dataDirectoryName        = "data"
	socketDirectoryName      = "sockets"
)

// layout is what a cluster's directory records so that the cluster can resume.
type layout struct {
	Version int   `json:"version"`
	Shape   Shape `json:"shape"`
	// Ports holds one for each server, then the simulator's and the backplane's.
	Ports []int `json:"ports"`
	// IsProvisioned is false while the subdirectories are incomplete and no process has run.
	IsProvisioned bool `json:"is_provisioned"`

	directory string
}

// ReadShape returns the shape of the cluster in directory. The error wraps fs.ErrNotExist if it has none.
func ReadShape(directory string) (Shape, error) {
	stored, err := readLayout(directory)
	if err != nil {
		return Shape{}, err
	}
	if !stored.IsProvisioned {
		return Shape{}, fs.ErrNotExist
	}
	return stored.Shape, nil
}

func readLayout(directory string) (*layout, error) {
	path := filepath.Join(directory, layoutFileName)
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	stored := &layout{directory: directory}
	if err := json.Unmarshal(content, stored); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if stored.Version != layoutVersion || len(stored.Ports) != stored.Shape.ServerCount+2 {
		return nil, fmt.Errorf("%s has version %d and %d ports, expected version %d and %d ports",
			path, stored.Version, len(stored.Ports), layoutVersion, stored.Shape.ServerCount+2)
	}
	return stored, stored.Shape.Validate()
}

func (l *layout) save() error {
	encoded, err := json.MarshalIndent(l, "", " ")
	if err != nil {
		return err
	}
	return pki.WriteSecretFile(filepath.Join(l.directory, layoutFileName), encoded)
}

// openLayout reads the directory's layout or provisions a new one, and reserves its ports.
func (c *Cluster) openLayout(directory string, shape Shape) (*layout, error) {
	stored, err := readLayout(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if stored != nil && stored.IsProvisioned {
		for _, port := range stored.Ports {
			if err := c.reservePort(port, false); err != nil {
				return nil, fmt.Errorf("resume the cluster in %s: %w", directory, err)
			}
		}
		return stored, c.claimConfigPath(directory)
	}
	if err := shape.Validate(); err != nil {
		return nil, err
	}
	for _, name := range []string{credentialsDirectoryName, dataDirectoryName, socketDirectoryName} {
		prepare := durable.RequireEmpty
		if stored != nil {
			prepare = os.RemoveAll
		}
		if err := prepare(filepath.Join(directory, name)); err != nil {
			return nil, err
		}
	}
	created := &layout{Version: layoutVersion, Shape: shape, directory: directory}
	for range shape.ServerCount + 2 {
		port, err := c.reserveFreePort()
		if err != nil {
			return nil, err
		}
		created.Ports = append(created.Ports, port)
	}
	if err := created.provision(); err != nil {
		return nil, err
	}
	return created, c.claimConfigPath(directory)
}

func formatServerName(index int) string { return fmt.Sprintf("server-%d", index) }

func (l *layout) getAddress(portIndex int) string {
	return fmt.Sprintf("%s:%d", loopbackHost, l.Ports[portIndex])
}

func (l *layout) joinPath(subdirectory, name string) string {
	return filepath.Join(l.directory, subdirectory, name)
}

func (l *layout) provision() error {
	if err := errors.Join(l.save(), os.MkdirAll(filepath.Join(l.directory, socketDirectoryName), 0o700)); err != nil {
		return err
	}
	options := provision.Options{ShardCount: l.Shape.ShardCount}
	for index := range l.Shape.ServerCount {
		name := formatServerName(index)
		options.Servers = append(options.Servers, provision.Server{
			Name: name, Address: l.getAddress(index), ExtraHosts: []string{"localhost"},
			CredentialsDirectory: l.joinPath(credentialsDirectoryName, name), DataDirectory: l.joinPath(dataDirectoryName, name),
		})
	}
	for index := range l.Shape.Fleet.Platforms {
		options.Platforms = append(options.Platforms, scenario.FormatPlatformName(index))
	}
	for index := range l.Shape.Fleet.GroundCells {
		options.Platforms = append(options.Platforms, scenario.FormatGroundPlatformName(index))
	}
	options.Nodes = []pki.Identity{{Role: pki.RoleHardware, Name: simulatorName}}
	for _, cells := range l.Shape.groupCells() {
		options.Nodes = append(options.Nodes, pki.Identity{Role: pki.RoleAgent, Name: cells[0], Cells: cells})
	}
	issuer, err := provision.InitializeCluster(options)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(32)
	issue := func(identity pki.Identity, hosts ...string) {
		group.Go(func() error {
			_, err := issuer.IssueCredentials(l.joinPath(credentialsDirectoryName, identity.Name), identity, hosts...)
			return err
		})
	}
	issue(options.Nodes[0], loopbackHost, "localhost")
	for _, agent := range options.Nodes[1:] {
		issue(agent)
	}
	if err := group.Wait(); err != nil {
		return err
	}
	l.IsProvisioned = true
	return l.save()
}

// buildConfig writes the CA file, and returns the client configuration without process IDs.
func (l *layout) buildConfig(options Options) (*client.Config, error) {
	issuer, err := provision.OpenCluster(l.joinPath(credentialsDirectoryName, formatServerName(0)))
	if err != nil {
		return nil, err
	}
	config := &client.Config{CAFile: filepath.Join(l.directory, "ca.pem"), TenantTokens: map[string]string{}}
	if err := os.WriteFile(config.CAFile, issuer.AuthoritiesPEM(), 0o644); err != nil {
		return nil, err
	}
	if config.OperatorToken, err = issuer.IssueToken(auth.RoleOperator, "operator"); err != nil {
		return nil, err
	}
	for _, tenant := range append([]string{"korin-survey", "example"}, options.Tenants...) {
		if config.TenantTokens[tenant], err = issuer.IssueToken(auth.RoleTenant, tenant); err != nil {
			return nil, fmt.Errorf("tenant %q: %w", tenant, err)
		}
	}
	return config, l.addProcesses(config, options)
}

func (l *layout) addProcesses(config *client.Config, options Options) error {
	fleetJSON, err := scenario.FormatFleet(l.Shape.Fleet)
	if err != nil {
		return err
	}
	addProcess := func(process client.Process, flags ...string) {
		process.DataDirectory = l.joinPath(dataDirectoryName, process.Name)
		if process.Role != RoleServer && options.FleetDirectory != "" {
			process.DataDirectory = filepath.Join(options.FleetDirectory, process.Name)
		}
		process.Argv = append([]string{options.Binary, process.Role, "--data-dir", process.DataDirectory,
			"--credentials-dir", l.joinPath(credentialsDirectoryName, process.Name)}, flags...)
		if process.Role != RoleSimulator {
			process.FaultSocket = l.joinPath(socketDirectoryName, process.Name)
			process.Argv = append(process.Argv, "--fault-socket", process.FaultSocket)
		}
		config.Processes = append(config.Processes, process)
	}
	for index := range l.Shape.ServerCount {
		config.Endpoints = append(config.Endpoints, "https://"+l.getAddress(index))
		addProcess(client.Process{Name: formatServerName(index), Role: RoleServer, Endpoint: config.Endpoints[index]}, options.ServerFlags...)
	}
	simulatorAddress := l.getAddress(l.Shape.ServerCount)
	for _, cells := range l.Shape.groupCells() {
		flags := []string{"--hardware", simulatorAddress, "--listen", loopbackHost + ":0"}
		if l.Shape.Fleet.IsGroundCell(cells[0]) {
			flags = append(flags, "--ground")
		} else {
			flags = append(flags, options.AgentFlags...)
		}
		if cellIndex, err := l.Shape.Fleet.ParseCellName(cells[0]); err == nil && l.Shape.Fleet.HasGPUs(cellIndex) {
			gpus := l.Shape.Fleet.GPUs
			flags = append(flags, fmt.Sprint("--stand-in-gpus=", gpus.Count), fmt.Sprintf("--device-power=%.3fW", gpus.PowerWatts))
		}
		addProcess(client.Process{Name: cells[0], Role: RoleAgent, Cells: cells}, flags...)
	}
	config.SimulatorEndpoint = "https://" + simulatorAddress
	flags := []string{"--listen", simulatorAddress, "--backplane-listen", l.getAddress(l.Shape.ServerCount + 1), "--fleet", fleetJSON}
	if l.Shape.Fleet.GroundLink != nil {
		flags = append(flags, "--link-socket", l.joinPath(socketDirectoryName, fault.LinkSocketName))
	}
	addProcess(client.Process{Name: simulatorName, Role: RoleSimulator, Endpoint: config.SimulatorEndpoint}, flags...)
	return nil
}
