package pki

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/durable"
)

const (
	// BundleFileName is the file of a credentials directory that holds the node's Bundle.
	BundleFileName = "node.json"
	bundleVersion  = 1
	// NodeServerName is the TLS server name that nodes send. A server asks only
	// those clients for a certificate, so a browser never shows a certificate prompt.
	NodeServerName = "node.umbra.internal"
)

// Bundle is everything that a node needs to reach its cluster. It is one file,
// so that a renewal replaces the key, the certificate and the trusted
// authorities atomically. The file lives outside the data directory: a node
// whose data is wiped keeps its identity and rejoins by itself.
type Bundle struct {
	Version        int    `json:"version"`
	CertificatePEM string `json:"certificate"`
	KeyPEM         string `json:"key"`
	// AuthoritiesPEM holds the trusted authorities: one, or two during a rotation.
	AuthoritiesPEM string `json:"authorities"`
	// ServerAddresses holds the host:port of each server.
	ServerAddresses []string `json:"server_addresses"`
	// TokenPublicKey verifies API tokens.
	TokenPublicKey ed25519.PublicKey `json:"token_public_key"`
	// RevokedNodes holds, by Identity.String, the generation below which a node's certificates are void.
	RevokedNodes map[string]uint64 `json:"revoked_nodes,omitempty"`
	// RevocationsMAC lets a server that was restored from a backup trust RevokedNodes.
	RevocationsMAC []byte `json:"revocations_mac,omitempty"`
}

// Credentials is a node's current Bundle. It is safe for concurrent use, and
// the TLS configurations that it returns follow every Update.
type Credentials struct {
	bundleWriter durable.BoundedWriter
	directory    string
	current      atomic.Pointer[parsedBundle]
	// watches has a *PeerWatch as each key.
	watches sync.Map
}

type parsedBundle struct {
	Bundle
	certificate tls.Certificate
	authorities *x509.CertPool
	identity    Identity
	// revocations is Bundle.RevokedNodes, or a later list that could not be saved.
	revocations map[string]uint64
}

func parseBundle(bundle Bundle) (*parsedBundle, error) {
	if bundle.Version != bundleVersion {
		return nil, fmt.Errorf("format version is %d, expected %d", bundle.Version, bundleVersion)
	}
	certificate, err := tls.X509KeyPair([]byte(bundle.CertificatePEM), []byte(bundle.KeyPEM))
	if err != nil {
		return nil, err
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM([]byte(bundle.AuthoritiesPEM)) {
		return nil, errors.New("authorities holds no certificate")
	}
	return &parsedBundle{bundle, certificate, authorities, readIdentity(certificate.Leaf), bundle.RevokedNodes}, nil
}

// CreateCredentials writes bundle to directory, which it creates if needed.
func CreateCredentials(directory string, bundle Bundle) (*Credentials, error) {
	if err := durable.CreateDirectory(directory); err != nil {
		return nil, err
	}
	created := &Credentials{directory: directory}
	return created, created.Update(bundle)
}

// LoadCredentials reads the credentials in directory.
func LoadCredentials(directory string) (*Credentials, error) {
	path := filepath.Join(directory, BundleFileName)
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("load credentials (`umbra cluster init` or `umbra cluster join` creates them): %w", err)
	}
	var bundle Bundle
	if err := json.Unmarshal(data, &bundle); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	parsed, err := parseBundle(bundle)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	loaded := &Credentials{directory: directory}
	loaded.current.Store(parsed)
	return loaded, nil
}

// Update replaces the bundle on disk, and closes the watched connections that the new one does not trust. Calls must not overlap.
// The revocations take effect before the write, and the rest only if that succeeds.
func (c *Credentials) Update(bundle Bundle) error {
	bundle.Version = bundleVersion
	parsed, err := parseBundle(bundle)
	if err != nil {
		return fmt.Errorf("update credentials: %w", err)
	}
	data, err := json.MarshalIndent(bundle, "", "  ")
	if err != nil {
		return err
	}
	saved := c.current.Load()
	if saved != nil {
		revoking := new(*saved)
		revoking.revocations = bundle.RevokedNodes
		c.current.Store(revoking)
		c.closeUntrustedConnections()
	}
	err = c.bundleWriter.RunWrite(bundleSaveTimeout, func() error { return WriteSecretFile(filepath.Join(c.directory, BundleFileName), data) })
	if err == nil || saved == nil {
		c.current.Store(parsed)
		c.closeUntrustedConnections()
	}
	return err
}

// bundleSaveTimeout bounds how long a stalled disk delays the revocations of later updates.
const bundleSaveTimeout = 30 * time.Second

// WriteSecretFile atomically and durably replaces the file at path, with mode 0600.
func WriteSecretFile(path string, data []byte) error { return durable.WriteFile(path, data, 0o600) }

// Bundle returns the current bundle. Its slices must not be modified.
func (c *Credentials) Bundle() Bundle { return c.current.Load().Bundle }

// Identity returns the node's own identity.
func (c *Credentials) Identity() Identity { return c.current.Load().identity }

// Certificate returns the node's current certificate.
func (c *Credentials) Certificate() *x509.Certificate { return c.current.Load().certificate.Leaf }

// NewClientConfig returns a configuration for dialing a node that verifier accepts.
func (c *Credentials) NewClientConfig(verifier Verifier) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		ServerName: NodeServerName,
		// A server of another protocol version selects h2, so the handshake reaches CheckProtocol.
		NextProtos: []string{NodeProtocol, "h2"},
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &c.current.Load().certificate, nil
		},
		// VerifyConnection replaces the host name check with the identity check,
		// and verifies the chain against the current authorities.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if err := c.current.Load().verifyPeer(state, verifier); err != nil || c.Identity().Role == RoleHardware {
				return err
			}
			return CheckProtocol(state)
		},
	}
}

// NewServerConfig returns a configuration for a listener that admits only nodes that verifier accepts.
// The listener calls CheckProtocol after the handshake.
func (c *Credentials) NewServerConfig(verifier Verifier) *tls.Config {
	config := c.newAnonymousServerConfig()
	config.ClientAuth = tls.RequireAnyClientCert
	config.SessionTicketsDisabled = true
	config.NextProtos = []string{NodeProtocol}
	config.VerifyConnection = func(state tls.ConnectionState) error {
		return c.current.Load().verifyPeer(state, verifier)
	}
	return config
}

// NewPublicServerConfig returns a configuration for a listener that serves both
// nodes, which GetPeerIdentity then names, and API clients, which have no
// certificate. selectProtocol picks the ALPN protocol among those that a client offers.
func (c *Credentials) NewPublicServerConfig(selectProtocol func(offered []string) string) *tls.Config {
	return &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		config := c.newAnonymousServerConfig()
		if hello.ServerName == NodeServerName {
			config = c.NewServerConfig(ExpectRole(RoleServer, RoleAgent, RoleHardware))
		}
		config.NextProtos = []string{selectProtocol(hello.SupportedProtos)}
		return config, nil
	}}
}

func (c *Credentials) newAnonymousServerConfig() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return &c.current.Load().certificate, nil
		},
	}
}

// NewJoinConfig returns a configuration for a node that has no certificate yet
// to dial a server that one of authoritiesPEM vouches for.
func NewJoinConfig(authoritiesPEM string) *tls.Config {
	authorities := x509.NewCertPool()
	authorities.AppendCertsFromPEM([]byte(authoritiesPEM))
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		InsecureSkipVerify: true, // VerifyConnection verifies the chain and the identity.
		VerifyConnection: func(state tls.ConnectionState) error {
			return (&parsedBundle{authorities: authorities}).verifyPeer(state, ExpectRole(RoleServer))
		},
	}
}

// VerifyCertificate fails unless certificate is unexpired, and from one of authoritiesPEM.
func VerifyCertificate(certificate *x509.Certificate, authoritiesPEM string) error {
	authorities := x509.NewCertPool()
	authorities.AppendCertsFromPEM([]byte(authoritiesPEM))
	_, err := certificate.Verify(x509.VerifyOptions{Roots: authorities})
	return err
}

func (b *parsedBundle) verifyPeer(state tls.ConnectionState, verifier Verifier) error {
	identity, ok := GetPeerIdentity(state)
	if !ok {
		return errors.New("peer sent no certificate")
	}
	if _, err := state.PeerCertificates[0].Verify(x509.VerifyOptions{Roots: b.authorities}); err != nil {
		return fmt.Errorf("verify certificate of %s: %w", identity, err)
	}
	if identity.Generation < b.revocations[identity.String()] {
		return fmt.Errorf("the certificate of %s is revoked", identity)
	}
	return verifier(identity)
}
