package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"strconv"
	"time"
)

const (
	// DefaultCertificateLifetime outlasts any link outage. Nodes renew after a third of it.
	DefaultCertificateLifetime = 90 * 24 * time.Hour
	authorityLifetime          = 10 * 365 * 24 * time.Hour
	// backdating keeps a new certificate valid on a node whose clock is behind.
	backdating = 24 * time.Hour
)

// Authority is a certificate authority with its private key.
type Authority struct {
	certificate *x509.Certificate
	key         crypto.PrivateKey
}

// GenerateAuthority returns the certificate and the private key of a new authority, in PEM.
func GenerateAuthority() (certificatePEM, keyPEM []byte, err error) {
	key, keyPEM, err := generateKey()
	if err != nil {
		return nil, nil, err
	}
	template := &x509.Certificate{
		// A unique subject lets a verifier tell two authorities apart during a rotation.
		Subject:               pkix.Name{CommonName: "Umbra CA " + rand.Text()[:8]},
		NotBefore:             time.Now().Add(-backdating),
		NotAfter:              time.Now().Add(authorityLifetime),
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}
	certificatePEM, err = signCertificate(template, template, key.Public(), key)
	return certificatePEM, keyPEM, err
}

// ParseAuthority reads what GenerateAuthority returned.
func ParseAuthority(certificatePEM, keyPEM []byte) (*Authority, error) {
	pair, err := tls.X509KeyPair(certificatePEM, keyPEM)
	if err != nil {
		return nil, fmt.Errorf("parse certificate authority: %w", err)
	}
	return &Authority{certificate: pair.Leaf, key: pair.PrivateKey}, nil
}

// HasIssued reports whether the authority signed certificate.
func (a *Authority) HasIssued(certificate *x509.Certificate) bool {
	return certificate.CheckSignatureFrom(a.certificate) == nil
}

// IssueCertificate returns, in PEM, a certificate that binds publicKey to
// identity. hosts are the DNS names and IP addresses that API clients may dial.
func (a *Authority) IssueCertificate(identity Identity, hosts []string, publicKey crypto.PublicKey, lifetime time.Duration) ([]byte, error) {
	if err := identity.Validate(); err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject: pkix.Name{
			CommonName:         identity.Name,
			OrganizationalUnit: []string{string(identity.Role)},
			SerialNumber:       strconv.FormatUint(identity.Generation, 10),
		},
		URIs:        identity.encodeCells(),
		NotBefore:   time.Now().Add(-backdating),
		NotAfter:    time.Now().Add(lifetime),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return signCertificate(template, a.certificate, publicKey, a.key)
}

// ListHosts returns the DNS names and IP addresses in certificate.
func ListHosts(certificate *x509.Certificate) []string {
	hosts := append([]string(nil), certificate.DNSNames...)
	for _, address := range certificate.IPAddresses {
		hosts = append(hosts, address.String())
	}
	return hosts
}

// IsRenewalDue reports whether a third of the certificate's lifetime has passed at now.
func IsRenewalDue(certificate *x509.Certificate, now time.Time) bool {
	issuedAt := certificate.NotBefore.Add(backdating)
	return now.Sub(issuedAt) >= certificate.NotAfter.Sub(issuedAt)/3
}

// Key is a node's private key. It never leaves the node that generated it.
type Key struct {
	// PEM is the private key.
	PEM []byte
	// PublicDER is the public key in PKIX form.
	PublicDER []byte
}

// GenerateKey returns a new P-256 key, the one curve that browsers accept too.
func GenerateKey() (Key, error) {
	key, keyPEM, err := generateKey()
	if err != nil {
		return Key{}, err
	}
	publicDER, err := x509.MarshalPKIXPublicKey(key.Public())
	return Key{PEM: keyPEM, PublicDER: publicDER}, err
}

// ParsePublicKey reads a Key.PublicDER.
func ParsePublicKey(publicDER []byte) (crypto.PublicKey, error) {
	key, err := x509.ParsePKIXPublicKey(publicDER)
	if err != nil {
		return nil, err
	}
	if ellipticKey, ok := key.(*ecdsa.PublicKey); !ok || ellipticKey.Curve != elliptic.P256() {
		return nil, fmt.Errorf("key is a %T, expected ECDSA on P-256", key)
	}
	return key, nil
}

func generateKey() (*ecdsa.PrivateKey, []byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	return key, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), err
}

func signCertificate(template, issuer *x509.Certificate, publicKey crypto.PublicKey, issuerKey crypto.PrivateKey) ([]byte, error) {
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, issuer, publicKey, issuerKey)
	if err != nil {
		return nil, fmt.Errorf("sign certificate for %s: %w", template.Subject.CommonName, err)
	}
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}), nil
}
