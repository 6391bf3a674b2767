package peer_test

import (
	"net"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/agent/peer"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
)

// newIssuer returns a function that issues the credentials of a new cluster.
func newIssuer(t *testing.T) func(role pki.Role, cells ...string) *pki.Credentials {
	authorityPEM, authorityKeyPEM, err := pki.GenerateAuthority()
	require.NoError(t, err)
	authority, err := pki.ParseAuthority(authorityPEM, authorityKeyPEM)
	require.NoError(t, err)
	return func(role pki.Role, cells ...string) *pki.Credentials {
		key, err := pki.GenerateKey()
		require.NoError(t, err)
		publicKey, err := pki.ParsePublicKey(key.PublicDER)
		require.NoError(t, err)
		certificatePEM, err := authority.IssueCertificate(pki.Identity{Role: role, Name: "node", Cells: cells}, nil, publicKey, time.Hour)
		require.NoError(t, err)
		credentials, err := pki.CreateCredentials(t.TempDir(), pki.Bundle{
			CertificatePEM: string(certificatePEM), KeyPEM: string(key.PEM), AuthoritiesPEM: string(authorityPEM),
		})
		require.NoError(t, err)
		return credentials
	}
}

func TestEachSideActsOnlyForCellsOfItsCertificate(t *testing.T) {
	issue := newIssuer(t)
	receiver := issue(pki.RoleAgent, "p1-c0", "p1-c1")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	for name, test := range map[string]struct {
		dialer     *pki.Credentials
		route      peer.Route
		isAccepted bool
	}{
		"agent":                {issue(pki.RoleAgent, "p0-c0"), peer.Route{SourceCell: "p0-c0", TargetCell: "p1-c1"}, true},
		"server":               {issue(pki.RoleServer), peer.Route{TargetCell: "p1-c0"}, true},
		"another source cell":  {issue(pki.RoleAgent, "p0-c0"), peer.Route{SourceCell: "p0-c1", TargetCell: "p1-c0"}, false},
		"another target cell":  {issue(pki.RoleAgent, "p0-c0"), peer.Route{SourceCell: "p0-c0", TargetCell: "p2-c0"}, false},
		"agent without a cell": {issue(pki.RoleAgent, "p0-c0"), peer.Route{TargetCell: "p1-c0"}, false},
		"hardware":             {issue(pki.RoleHardware), peer.Route{TargetCell: "p1-c0"}, false},
		"another cluster":      {newIssuer(t)(pki.RoleServer), peer.Route{TargetCell: "p1-c0"}, false},
	} {
		dialed, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer dialed.Close()
		accepted, err := listener.Accept()
		require.NoError(t, err)
		defer accepted.Close()
		// The dialer's refusal shows on the other side as a failed handshake.
		go peer.Handshake(t.Context(), dialed, test.dialer, test.route.SourceCell, test.route.TargetCell) //nolint:errcheck

		_, route, err := peer.Accept(t.Context(), accepted, receiver)

		if (err == nil) != test.isAccepted || err == nil && route != test.route {
			t.Errorf("%s: Accept = %+v, %v, expected acceptance = %v of %+v", name, route, err, test.isAccepted, test.route)
		}
	}
}
