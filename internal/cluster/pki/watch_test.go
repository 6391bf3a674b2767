package pki

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestWatchedConnectionEndsWithItsPeersCertificate(t *testing.T) {
	for name, c := range map[string]struct {
		lifetime time.Duration
		edit     func(*Bundle)
	}{
		"expired":           {2 * time.Second, func(*Bundle) {}},
		"revoked":           {time.Hour, func(bundle *Bundle) { bundle.RevokedNodes = map[string]uint64{agentIdentity.String(): 8} }},
		"retired authority": {time.Hour, func(bundle *Bundle) { bundle.AuthoritiesPEM = newTestAuthority(t).certificatePEM }},
	} {
		retiring, kept := newTestAuthority(t), newTestAuthority(t)
		bundle := kept.issueBundle(t, serverIdentity, time.Hour)
		bundle.AuthoritiesPEM = retiring.certificatePEM
		c.edit(&bundle)
		bundle.AuthoritiesPEM += kept.certificatePEM
		initial := bundle
		initial.AuthoritiesPEM, initial.RevokedNodes = retiring.certificatePEM+kept.certificatePEM, nil
		node := createTestCredentials(t, initial)
		// watch returns the peer's end of a watched connection.
		watch := func(peer Bundle) net.Conn {
			local, remote := net.Pipe()
			watched := node.WatchConnection(local, tls.ConnectionState{PeerCertificates: []*x509.Certificate{createTestCredentials(t, peer).Certificate()}})
			t.Cleanup(func() { watched.Close() })
			return remote
		}
		untrusted, trusted := watch(retiring.issueBundle(t, agentIdentity, c.lifetime)), watch(kept.issueBundle(t, serverIdentity, time.Hour))

		require.NoError(t, node.Update(bundle))

		// A pipe refuses a deadline once its other end is closed.
		for deadline := time.Now().Add(time.Minute); untrusted.SetDeadline(time.Time{}) == nil; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%s: the connection is still open", name)
			}
		}
		if err := trusted.SetDeadline(time.Time{}); err != nil {
			t.Errorf("%s: a trusted peer's connection has the error %v", name, err)
		}
	}
}
