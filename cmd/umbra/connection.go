package main

import (
	"cmp"
	"context"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/cluster/auth"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// developmentTenant is the tenant that commands act for when a development cluster's file names none.
const developmentTenant = "example"

// tenantCheckTimeout bounds requireTenant if the server has yet to notice that a shard is down.
const tenantCheckTimeout = 5 * time.Second

// newClientGroup is newGroup with --config and --json for every subcommand.
func newClientGroup(name, summary, example string, subcommands ...*cobra.Command) *cobra.Command {
	group := newGroup(name, summary, example, subcommands...)
	group.PersistentFlags().String("config", "", "client configuration `file`, such as a cluster.json (default: $UMBRA_CONFIG)")
	addJSONFlag(group)
	return group
}

// addTenantFlag adds --tenant to command and its subcommands, and returns command.
func addTenantFlag(command *cobra.Command) *cobra.Command {
	command.PersistentFlags().String("tenant", "", "tenant to act for (default: $UMBRA_TENANT, or the token's tenant)")
	return command
}

// connection is a client with the identity that a command acts under.
type connection struct {
	*client.Client
	config *client.Config
	token  string
	// tenant belongs in the tenant field of requests. It is empty for "every tenant".
	tenant   string
	isTenant bool
}

func getFlagOrEnvironment(command *cobra.Command, flagName, variableName string) string {
	value, _ := command.Flags().GetString(flagName) // A command without the flag uses the variable.
	return cmp.Or(value, os.Getenv(variableName))
}

func loadConfig(command *cobra.Command) (*client.Config, error) {
	path := getFlagOrEnvironment(command, "config", "UMBRA_CONFIG")
	if path == "" {
		return nil, newUsageError("no cluster is configured: pass --config FILE or set UMBRA_CONFIG ('umbra dev' writes a cluster.json)")
	}
	return client.LoadConfig(path)
}

// connectAsOperator connects with the most privileged token of the
// configuration, or with $UMBRA_TOKEN. The caller closes the connection.
func connectAsOperator(command *cobra.Command) (*connection, error) {
	config, err := loadConfig(command)
	if err != nil {
		return nil, err
	}
	tenant := getFlagOrEnvironment(command, "tenant", "UMBRA_TENANT")
	return newConnection(config, selectOperatorToken(config, tenant), tenant)
}

// selectOperatorToken falls back to a tenant's token, so that the server says what the role lacks.
func selectOperatorToken(config *client.Config, tenant string) string {
	return cmp.Or(config.OperatorToken, config.Token, config.TenantTokens[cmp.Or(tenant, selectDefaultTenant(config))])
}

// connectAsTenant connects for exactly one tenant, with that tenant's token if
// the configuration has it. The caller closes the connection.
func connectAsTenant(command *cobra.Command) (*connection, error) {
	config, err := loadConfig(command)
	if err != nil {
		return nil, err
	}
	tenant := getFlagOrEnvironment(command, "tenant", "UMBRA_TENANT")
	if tenant == "" && config.Token == "" && os.Getenv("UMBRA_TOKEN") == "" {
		tenant = selectDefaultTenant(config)
	}
	opened, err := newConnection(config, config.SelectToken(tenant), tenant)
	if err == nil && opened.tenant == "" {
		opened.Close()
		return nil, newUsageError("the token names no tenant: pass --tenant or set UMBRA_TENANT")
	}
	return opened, err
}

func selectDefaultTenant(config *client.Config) string {
	if len(config.TenantTokens) == 1 {
		return slices.Collect(maps.Keys(config.TenantTokens))[0]
	}
	if _, ok := config.TenantTokens[developmentTenant]; ok {
		return developmentTenant
	}
	return ""
}

func newConnection(config *client.Config, token, tenant string) (*connection, error) {
	token = strings.TrimSpace(cmp.Or(os.Getenv("UMBRA_TOKEN"), token))
	if token == "" {
		return nil, newUsageError("the configuration has no token for this command: add one, or set UMBRA_TOKEN")
	}
	claims, err := auth.ReadUnverifiedClaims(token)
	if err != nil {
		return nil, exitError{err, exitDenied}
	}
	opened, err := client.New(config, client.Options{Token: token})
	return &connection{Client: opened, config: config, token: token, tenant: cmp.Or(tenant, claims.Tenant), isTenant: claims.Tenant != ""}, err
}

// runConnected returns a RunE that passes run the result of connect, which is connectAsOperator or connectAsTenant.
func runConnected(
	connect func(*cobra.Command) (*connection, error),
	run func(command *cobra.Command, cluster *connection, arguments []string) error,
) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		cluster, err := connect(command)
		if err != nil {
			return err
		}
		defer cluster.Close()
		if err := cluster.requireTenant(command.Context(), cluster.tenant); err != nil {
			return err
		}
		return run(command, cluster, arguments)
	}
}

// requireTenant refuses a name that an operator or approver has probably misspelled. name may be empty.
func (c *connection) requireTenant(ctx context.Context, name string) error {
	if name == "" || c.isTenant || c.config.TenantTokens[name] != "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, tenantCheckTimeout)
	defer cancel()
	// The command itself reports any other failure.
	if response, _ := c.Tenants.GetTenant(ctx, &umbrav1.GetTenantRequest{Tenant: name, ExistenceOnly: true}); response.GetUnknown() {
		return status.Errorf(codes.NotFound, "tenant %q does not exist: it has no token, quota or task; 'umbra tenant create' makes one", name)
	}
	return nil
}
