package client

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/kobalt-orbital/umbra/internal/base/textfile"
)

// maxConfigBytes leaves room for the tokens of 300,000 tenants.
const maxConfigBytes = 256 << 20

// Config is a client's configuration file. The cluster.json that `umbra dev`
// writes is one; a reader ignores the fields that it does not know.
type Config struct {
	// Endpoints holds the servers' URLs, as in "https://127.0.0.1:7443".
	Endpoints []string `json:"endpoints"`
	// CAFile holds the trusted authorities. A relative path starts at the configuration file.
	CAFile string `json:"ca_file"`
	// Token is the token of a client that has only one.
	Token         string            `json:"token,omitempty"`
	OperatorToken string            `json:"operator_token,omitempty"`
	TenantTokens  map[string]string `json:"tenant_tokens,omitempty"`
	// SimulatorEndpoint is the simulator's URL, if the cluster has one.
	SimulatorEndpoint string `json:"simulator_endpoint,omitempty"`
	// Processes lists the processes of a development cluster.
	Processes []Process `json:"processes,omitempty"`
}

// Process is one process of a development cluster. Running Argv again restarts it.
type Process struct {
	Name          string   `json:"name"`
	Role          string   `json:"role"`
	PID           int      `json:"pid"`
	Endpoint      string   `json:"endpoint,omitempty"`
	DataDirectory string   `json:"data_dir"`
	Argv          []string `json:"argv"`
	// Cells lists the cells of an agent.
	Cells []string `json:"cells,omitempty"`
	// FaultSocket is the Unix socket through which faults are injected.
	FaultSocket string `json:"fault_socket,omitempty"`
}

// LoadConfig reads the configuration file at path.
func LoadConfig(path string) (*Config, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read configuration: %w", err)
	}
	defer file.Close()
	config, err := parseConfig(file)
	if err != nil {
		return nil, fmt.Errorf("configuration %s: %w", path, err)
	}
	if !filepath.IsAbs(config.CAFile) {
		config.CAFile = filepath.Join(filepath.Dir(path), config.CAFile)
	}
	return config, nil
}

// SelectToken returns the tenant's token if the configuration has one, and
// otherwise Token or OperatorToken. tenant may be empty.
func (c *Config) SelectToken(tenant string) string {
	return strings.TrimSpace(cmp.Or(c.TenantTokens[tenant], c.Token, c.OperatorToken))
}

func parseConfig(source io.Reader) (*Config, error) {
	data, err := io.ReadAll(io.LimitReader(textfile.NewReader(source), maxConfigBytes+1))
	if err != nil {
		return nil, err
	}
	if len(data) > maxConfigBytes {
		return nil, fmt.Errorf("file exceeds %d bytes", maxConfigBytes)
	}
	config := &Config{}
	if err := json.Unmarshal(data, config); err != nil {
		if syntaxErr, ok := errors.AsType[*json.SyntaxError](err); ok {
			return nil, fmt.Errorf("line %d: %w", 1+strings.Count(string(data[:syntaxErr.Offset]), "\n"), err)
		}
		return nil, err
	}
	if config.CAFile == "" {
		return nil, errors.New("ca_file is required")
	}
	_, err = config.parseAddresses()
	return config, err
}

func (c *Config) parseAddresses() ([]string, error) {
	if len(c.Endpoints) == 0 {
		return nil, errors.New("endpoints is required")
	}
	addresses := make([]string, len(c.Endpoints))
	for index, endpoint := range c.Endpoints {
		address, err := ParseEndpoint(endpoint)
		if err != nil {
			return nil, fmt.Errorf("endpoints[%d]: %w", index, err)
		}
		addresses[index] = address
	}
	return addresses, nil
}

// ParseEndpoint returns the host:port of an endpoint, which is an https URL or a host:port.
func ParseEndpoint(endpoint string) (string, error) {
	text := strings.TrimSpace(endpoint)
	if !strings.Contains(text, "://") {
		text = "https://" + text
	}
	parsed, err := url.Parse(text)
	if err == nil && parsed.Scheme == "https" && parsed.Hostname() != "" && parsed.User == nil && strings.Trim(parsed.Path, "/") == "" {
		if port, err := strconv.ParseUint(cmp.Or(parsed.Port(), "443"), 10, 16); err == nil && port != 0 {
			return net.JoinHostPort(strings.ToLower(parsed.Hostname()), strconv.FormatUint(port, 10)), nil
		}
	}
	return "", fmt.Errorf("%.100q must have the form https://host:port", endpoint)
}
