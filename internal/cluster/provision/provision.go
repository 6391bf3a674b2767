// Package provision creates a cluster's secrets, credentials and initial logs, offline.
package provision

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/durable"
	"github.com/kobalt-orbital/umbra/internal/cluster/auth"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory/directorypb"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/cluster/slot"
	"github.com/kobalt-orbital/umbra/internal/shard"
)

// maxDefaultReplicas is the replica count of a cluster that has at least so many servers.
const maxDefaultReplicas = 5

// Options describes a new cluster.
type Options struct {
	Servers []Server
	// ShardCount defaults to 1.
	ShardCount int
	// ReplicaCount is the number of replicas of each shard. The default is one on every server, up to 5.
	ReplicaCount int
	// Platforms are spread over the shards. Any other platform gets a shard at its first contact.
	Platforms []string
	// Nodes will get credentials from Cluster.IssueCredentials. A rotation of the authority waits for them.
	Nodes []pki.Identity
	// CertificateLifetime defaults to pki.DefaultCertificateLifetime.
	CertificateLifetime time.Duration
}

// Server describes one server of a new cluster.
type Server struct {
	Name string
	// Address is the host:port at which the other nodes reach the server.
	Address string
	// ExtraHosts are further DNS names and IP addresses by which API clients reach it.
	ExtraHosts           []string
	CredentialsDirectory string
	DataDirectory        string
}

// Cluster issues credentials and tokens from a server's copy of the secrets.
type Cluster struct {
	directory directory.Directory
}

// InitializeCluster writes the credentials and the initial logs of every
// server. It is the only way to bootstrap a cluster, and it refuses directories
// that are in use. All the servers must start before the first election.
func InitializeCluster(options Options) (*Cluster, error) {
	initial, err := buildDirectory(options)
	if err != nil {
		return nil, err
	}
	for _, server := range options.Servers {
		if err := errors.Join(durable.RequireEmpty(server.CredentialsDirectory), durable.RequireEmpty(server.DataDirectory)); err != nil {
			return nil, err
		}
	}
	for _, node := range options.Nodes {
		initial.ProvisionedNodes = append(initial.ProvisionedNodes, node.String())
	}
	cluster := &Cluster{initial}
	for _, server := range options.Servers {
		if err := cluster.initializeServer(server); err != nil {
			return nil, fmt.Errorf("initialize server %s: %w", server.Name, err)
		}
	}
	return cluster, nil
}

// OpenCluster reads the secrets in the credentials directory of any server.
func OpenCluster(serverCredentialsDirectory string) (*Cluster, error) {
	loaded, err := directory.Load(serverCredentialsDirectory)
	if err != nil {
		return nil, err
	}
	return &Cluster{loaded}, nil
}

// AuthoritiesPEM returns the content of an API client's CA file.
func (c *Cluster) AuthoritiesPEM() []byte { return []byte(c.directory.JoinAuthoritiesPEM()) }

// IssueCredentials writes the credentials of a node to credentialsDirectory.
// hosts are the DNS names and IP addresses by which API clients reach it, if they do.
func (c *Cluster) IssueCredentials(credentialsDirectory string, identity pki.Identity, hosts ...string) (*pki.Credentials, error) {
	bundle, err := c.directory.IssueBundle(identity, hosts)
	if err != nil {
		return nil, err
	}
	return pki.CreateCredentials(credentialsDirectory, bundle)
}

// IssueToken returns a token that does not expire. name is the tenant for
// auth.RoleTenant, and otherwise the holder's name in the audit log.
func (c *Cluster) IssueToken(role auth.Role, name string) (string, error) {
	tenant := ""
	if role == auth.RoleTenant {
		tenant = name
	}
	return c.directory.SignToken(auth.NewClaims(role, name, tenant, time.Now(), 0))
}

// ReissueServerCredentials writes new credentials for a server that the cluster has already to the empty
// credentialsDirectory. Unlike a join it needs no quorum, which may wait for that server. extraHosts is as in Server.
func (c *Cluster) ReissueServerCredentials(credentialsDirectory, name string, extraHosts []string) error {
	known := c.directory.FindServer(name)
	if known == nil {
		return fmt.Errorf("the cluster has no server %q; a new server needs `umbra cluster join-token`", name)
	}
	if err := durable.RequireEmpty(credentialsDirectory); err != nil {
		return err
	}
	if err := c.issueServerCredentials(Server{Name: name, Address: known.Address, ExtraHosts: extraHosts, CredentialsDirectory: credentialsDirectory}); err != nil {
		return err
	}
	return c.directory.Save(credentialsDirectory)
}

func (c *Cluster) issueServerCredentials(server Server) error {
	host, _, _ := net.SplitHostPort(server.Address)
	_, err := c.IssueCredentials(server.CredentialsDirectory, pki.Identity{Role: pki.RoleServer, Name: server.Name}, append([]string{host}, server.ExtraHosts...)...)
	return err
}

func (c *Cluster) initializeServer(server Server) error {
	if err := c.issueServerCredentials(server); err != nil {
		return err
	}
	if err := durable.CreateDirectory(server.DataDirectory); err != nil {
		return err
	}
	for index, layout := range c.directory.Shards {
		if !slices.Contains(layout.Replicas, server.Name) {
			continue
		}
		if err := shard.Bootstrap(vfs.Default, directory.JoinShardPath(server.DataDirectory, uint32(index)), layout.Replicas); err != nil {
			return err
		}
	}
	return c.directory.Save(server.CredentialsDirectory)
}

func buildDirectory(options Options) (directory.Directory, error) {
	serverCount := len(options.Servers)
	shardCount := cmp.Or(options.ShardCount, 1)
	replicaCount := cmp.Or(options.ReplicaCount, min(serverCount, maxDefaultReplicas))
	lifetime := cmp.Or(options.CertificateLifetime, pki.DefaultCertificateLifetime)
	switch {
	case serverCount == 0:
		return directory.Directory{}, errors.New("a cluster needs at least one server")
	case shardCount < 1 || shardCount > directory.MaxShards:
		return directory.Directory{}, fmt.Errorf("shard count is %d, expected 1 to %d", shardCount, directory.MaxShards)
	case replicaCount < 1 || replicaCount > serverCount:
		return directory.Directory{}, fmt.Errorf("replica count is %d, expected 1 to the %d servers", replicaCount, serverCount)
	case lifetime < time.Second:
		return directory.Directory{}, fmt.Errorf("certificate lifetime is %s, expected at least 1s", lifetime)
	}
	authority, err := directory.GenerateAuthority()
	if err != nil {
		return directory.Directory{}, err
	}
	initial := directory.Directory{Directory: &directorypb.Directory{
		Revision:                   1,
		Platforms:                  map[string]uint32{},
		Authorities:                []*directorypb.Authority{authority},
		TokenKeySeed:               make([]byte, ed25519.SeedSize),
		CertificateLifetimeSeconds: int64(lifetime / time.Second),
	}}
	rand.Read(initial.TokenKeySeed)
	initial.Upgrade(directory.FormatVersion)
	for _, server := range options.Servers {
		if err := initial.AddServer(server.Name, server.Address); err != nil {
			return directory.Directory{}, err
		}
	}
	for range shardCount {
		initial.Shards = append(initial.Shards, &directorypb.Shard{Replicas: initial.SelectReplicas(replicaCount)})
	}
	for index := range slot.Count {
		initial.Slots = append(initial.Slots, uint32(index%shardCount))
	}
	for _, platform := range options.Platforms {
		if err := pki.ValidateName(platform); err != nil {
			return directory.Directory{}, fmt.Errorf("platform %w", err)
		}
	}
	initial.AssignPlatforms(options.Platforms)
	return initial, initial.Validate()
}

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
