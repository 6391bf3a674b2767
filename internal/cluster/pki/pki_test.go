package pki

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

type testAuthority struct {
	*Authority
	certificatePEM string
}

func newTestAuthority(t *testing.T) testAuthority {
	certificatePEM, keyPEM, err := GenerateAuthority()
	require.NoError(t, err)
	authority, err := ParseAuthority(certificatePEM, keyPEM)
	require.NoError(t, err)
	return testAuthority{authority, string(certificatePEM)}
}

func (a testAuthority) issueBundle(t *testing.T, identity Identity, lifetime time.Duration) Bundle {
	key, err := GenerateKey()
	require.NoError(t, err)
	publicKey, err := ParsePublicKey(key.PublicDER)
	require.NoError(t, err)
	certificatePEM, err := a.IssueCertificate(identity, nil, publicKey, lifetime)
	require.NoError(t, err)
	return Bundle{CertificatePEM: string(certificatePEM), KeyPEM: string(key.PEM), AuthoritiesPEM: a.certificatePEM}
}

func createTestCredentials(t *testing.T, bundle Bundle) *Credentials {
	credentials, err := CreateCredentials(t.TempDir(), bundle)
	require.NoError(t, err)
	return credentials
}

// performHandshake returns the client's identity as the server sees it, and either side's error.
func performHandshake(t *testing.T, clientConfig, serverConfig *tls.Config) (Identity, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	clientConnection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer clientConnection.Close()
	serverConnection, err := listener.Accept()
	require.NoError(t, err)
	defer serverConnection.Close()
	clientErr := make(chan error)
	go func() { clientErr <- tls.Client(clientConnection, clientConfig).Handshake() }()
	server := tls.Server(serverConnection, serverConfig)
	serverErr := server.Handshake()
	identity, _ := GetPeerIdentity(server.ConnectionState())
	return identity, cmp.Or(<-clientErr, serverErr)
}

var (
	serverIdentity = Identity{Role: RoleServer, Name: "server-0"}
	agentIdentity  = Identity{Role: RoleAgent, Name: "agent-0", Cells: []string{"p0-c1", "p0-c0"}, Generation: 7}
)

func TestHandshakeChecksAuthorityAndIdentity(t *testing.T) {
	authority, foreignAuthority := newTestAuthority(t), newTestAuthority(t)
	server := createTestCredentials(t, authority.issueBundle(t, serverIdentity, time.Hour))
	agent := createTestCredentials(t, authority.issueBundle(t, agentIdentity, time.Hour))
	expired := createTestCredentials(t, authority.issueBundle(t, agentIdentity, -time.Minute))
	foreignBundle := foreignAuthority.issueBundle(t, serverIdentity, time.Hour)
	foreignBundle.AuthoritiesPEM = authority.certificatePEM
	foreign := createTestCredentials(t, foreignBundle)
	revokingBundle := authority.issueBundle(t, serverIdentity, time.Hour)
	revokingBundle.RevokedNodes = map[string]uint64{"agent/agent-0": agentIdentity.Generation + 1}
	revoking := createTestCredentials(t, revokingBundle)
	anyNode := ExpectRole(RoleServer, RoleAgent)
	for _, test := range []struct {
		name           string
		client, server *tls.Config
		expectedError  string
	}{
		{"expected server", agent.NewClientConfig(ExpectServer("server-0")), server.NewServerConfig(anyNode), ""},
		{"expected cell", server.NewClientConfig(ExpectCell("p0-c0")), agent.NewServerConfig(anyNode), ""},
		{"other server", agent.NewClientConfig(ExpectServer("server-1")), server.NewServerConfig(anyNode), "expected server/server-1"},
		{"other cell", server.NewClientConfig(ExpectCell("p0-c2")), agent.NewServerConfig(anyNode), "expected the agent of cell p0-c2"},
		{"agent in place of a server", NewJoinConfig(authority.certificatePEM), agent.NewPublicServerConfig(func([]string) string { return "h2" }), "expected a role in [server]"},
		{"client with the wrong role", agent.NewClientConfig(anyNode), server.NewServerConfig(ExpectRole(RoleServer)), "peer is agent/agent-0"},
		{"foreign server", agent.NewClientConfig(anyNode), foreign.NewServerConfig(anyNode), "unknown authority"},
		{"foreign client", foreign.NewClientConfig(anyNode), server.NewPublicServerConfig(func([]string) string { return NodeProtocol }), "unknown authority"},
		{"revoked client", agent.NewClientConfig(anyNode), revoking.NewServerConfig(anyNode), "revoked"},
		{"expired client", expired.NewClientConfig(anyNode), server.NewServerConfig(anyNode), "expired"},
		{"client without a certificate", NewJoinConfig(authority.certificatePEM), server.NewServerConfig(anyNode), "certificate"},
	} {
		_, err := performHandshake(t, test.client, test.server)
		if (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%s: error = %v, expected %q", test.name, err, test.expectedError)
		}
	}
}

func TestExistingConfigsFollowUpdate(t *testing.T) {
	oldAuthority, newAuthority := newTestAuthority(t), newTestAuthority(t)
	server := createTestCredentials(t, oldAuthority.issueBundle(t, serverIdentity, time.Hour))
	agent := createTestCredentials(t, oldAuthority.issueBundle(t, agentIdentity, time.Hour))
	clientConfig, serverConfig := agent.NewClientConfig(ExpectRole(RoleServer)), server.NewServerConfig(ExpectRole(RoleAgent))

	require.NoError(t, server.Update(newAuthority.issueBundle(t, serverIdentity, time.Hour)))
	if _, err := performHandshake(t, clientConfig, serverConfig); err == nil {
		t.Error("handshake across two authorities succeeded")
	}
	require.NoError(t, agent.Update(newAuthority.issueBundle(t, agentIdentity, time.Hour)))
	identity, err := performHandshake(t, clientConfig, serverConfig)
	if err != nil || !identity.HasCell("p0-c0") || !identity.HasCell("p0-c1") || identity.Generation != 7 {
		t.Errorf("identity = %+v, error = %v, expected %+v", identity, err, agentIdentity)
	}
}

func TestLargestIdentityFitsInHandshake(t *testing.T) {
	authority := newTestAuthority(t)
	largest := Identity{Role: RoleAgent, Name: "agent"}
	for index := range maxCellListBytes / (8 + cellEncodingBytes) {
		largest.Cells = append(largest.Cells, fmt.Sprintf("c%07d", index))
	}
	agent := createTestCredentials(t, authority.issueBundle(t, largest, time.Hour))
	server := createTestCredentials(t, authority.issueBundle(t, serverIdentity, time.Hour))
	identity, err := performHandshake(t, agent.NewClientConfig(ExpectRole(RoleServer)), server.NewServerConfig(ExpectRole(RoleAgent)))
	if err != nil || len(identity.Cells) != len(largest.Cells) {
		t.Errorf("handshake carried %d cells, error = %v, expected %d", len(identity.Cells), err, len(largest.Cells))
	}
	if largest.Cells = append(largest.Cells, "c9999999"); largest.Validate() == nil {
		t.Error("Validate accepted an identity over the limit")
	}
}

func TestInvalidUpdateKeepsStoredCredentials(t *testing.T) {
	bundle := newTestAuthority(t).issueBundle(t, serverIdentity, time.Hour)
	credentials := createTestCredentials(t, bundle)
	if credentials.Update(Bundle{CertificatePEM: bundle.CertificatePEM}) == nil {
		t.Fatal("Update accepted a bundle without a key")
	}
	loaded, err := LoadCredentials(credentials.directory)
	require.NoError(t, err)
	info, err := os.Stat(filepath.Join(credentials.directory, BundleFileName))
	require.NoError(t, err)
	if loaded.Bundle().KeyPEM != bundle.KeyPEM || info.Mode().Perm() != 0o600 {
		t.Errorf("stored key changed, or its mode is %v, expected 0600", info.Mode().Perm())
	}
}
