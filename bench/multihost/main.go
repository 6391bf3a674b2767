// Command multihost writes the credentials and the configuration of a benchmark
// cluster that spans machines. Copy the output directory to each machine, and run:
//
//	umbra server --credentials-dir server-N/credentials --data-dir server-N/data
//	umbra simulator --credentials-dir simulator --data-dir D --listen ADDRESS --platforms PLATFORMS
//	umbra agent --credentials-dir agent-N --data-dir D --hardware ADDRESS
//	umbra bench --config cluster.json
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"

	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/cluster/auth"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

type options struct {
	provision.Options
	outputDirectory, serverAddresses, simulatorAddress string
	platformCount, cellsPerPlatform, agentCount        int
}

func main() {
	var o options
	flag.StringVar(&o.outputDirectory, "output", "", "new `directory` to write")
	flag.StringVar(&o.serverAddresses, "servers", "", "comma-separated `addresses` of the servers")
	flag.StringVar(&o.simulatorAddress, "simulator", "", "`address` of the simulator")
	flag.IntVar(&o.ShardCount, "shards", 1, "number of shards")
	flag.IntVar(&o.ReplicaCount, "replicas", 3, "replicas of each shard")
	flag.IntVar(&o.platformCount, "platforms", 250, "number of platforms")
	flag.IntVar(&o.cellsPerPlatform, "cells-per-platform", 16, "number of cells on each platform")
	flag.IntVar(&o.agentCount, "agents", 4, "number of agent processes; a multiple of the shards gives each process one shard")
	flag.Parse()
	if err := writeCluster(o); err != nil {
		fmt.Fprintln(os.Stderr, "multihost:", err)
		os.Exit(1)
	}
}

func writeCluster(o options) error {
	simulatorHost, _, err := net.SplitHostPort(o.simulatorAddress)
	if err != nil || o.outputDirectory == "" || o.agentCount < 1 || o.agentCount > o.platformCount {
		return fmt.Errorf("expected --output, --simulator HOST:PORT, and 1 to %d agents", o.platformCount)
	}
	config := &client.Config{CAFile: "ca.pem", SimulatorEndpoint: "https://" + o.simulatorAddress}
	for index, address := range strings.Split(o.serverAddresses, ",") {
		name := fmt.Sprintf("server-%d", index)
		config.Endpoints = append(config.Endpoints, "https://"+address)
		o.Servers = append(o.Servers, provision.Server{
			Name: name, Address: address,
			CredentialsDirectory: filepath.Join(o.outputDirectory, name, "credentials"), DataDirectory: filepath.Join(o.outputDirectory, name, "data"),
		})
	}
	cells := make([][]string, o.agentCount)
	for index := range o.platformCount {
		o.Platforms = append(o.Platforms, scenario.FormatPlatformName(index))
		for cellIndex := range o.cellsPerPlatform {
			cells[index%o.agentCount] = append(cells[index%o.agentCount], fmt.Sprintf("%s-c%d", o.Platforms[index], cellIndex))
		}
	}
	o.Nodes = []pki.Identity{{Role: pki.RoleHardware, Name: "simulator"}}
	for index := range cells {
		o.Nodes = append(o.Nodes, pki.Identity{Role: pki.RoleAgent, Name: fmt.Sprintf("agent-%d", index), Cells: cells[index]})
	}
	cluster, err := provision.InitializeCluster(o.Options)
	if err != nil {
		return err
	}
	for _, identity := range o.Nodes {
		var hosts []string
		if identity.Role == pki.RoleHardware {
			hosts = append(hosts, simulatorHost)
		}
		if _, err := cluster.IssueCredentials(filepath.Join(o.outputDirectory, identity.Name), identity, hosts...); err != nil {
			return err
		}
	}
	return writeConfig(o.outputDirectory, cluster, config)
}

func writeConfig(directory string, cluster *provision.Cluster, config *client.Config) (err error) {
	if config.OperatorToken, err = cluster.IssueToken(auth.RoleOperator, "bench"); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(directory, config.CAFile), cluster.AuthoritiesPEM(), 0o644); err != nil {
		return err
	}
	encoded, err := json.MarshalIndent(config, "", " ")
	if err != nil {
		return err
	}
	return pki.WriteSecretFile(filepath.Join(directory, "cluster.json"), encoded)
}
