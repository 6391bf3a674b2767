package provision

import (
	"encoding/json"
	"path/filepath"
	"slices"

	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/durable"
	"github.com/kobalt-orbital/umbra/internal/cluster/auth"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
)

const (
	operatorConfigName = "operator.json"
	authoritiesName    = "ca.pem"
)

// InitializeInDirectory is InitializeCluster with each server's directories at
// NAME/credentials and NAME/data in outputDirectory. It also writes an
// operator's client configuration there, and returns that file's path.
func InitializeInDirectory(outputDirectory string, options Options) (configPath string, err error) {
	if err := durable.RequireEmpty(outputDirectory); err != nil {
		return "", err
	}
	config := client.Config{CAFile: authoritiesName}
	options.Servers = slices.Clone(options.Servers)
	for index, server := range options.Servers {
		options.Servers[index].CredentialsDirectory = filepath.Join(outputDirectory, server.Name, "credentials")
		options.Servers[index].DataDirectory = filepath.Join(outputDirectory, server.Name, "data")
		config.Endpoints = append(config.Endpoints, "https://"+server.Address)
	}
	cluster, err := InitializeCluster(options)
	if err != nil {
		return "", err
	}
	config.OperatorToken, err = cluster.IssueToken(auth.RoleOperator, "operator")
	if err != nil {
		return "", err
	}
	if err := durable.WriteFile(filepath.Join(outputDirectory, authoritiesName), cluster.AuthoritiesPEM(), 0o644); err != nil {
		return "", err
	}
	data, err := json.MarshalIndent(config, "", "  ")
	if err != nil {
		return "", err
	}
	configPath = filepath.Join(outputDirectory, operatorConfigName)
	return configPath, pki.WriteSecretFile(configPath, append(data, '\n'))
}
