// Package pki issues the certificates of a cluster's nodes, stores them, and
// builds the TLS configurations that use them.
//
// Nodes authenticate each other by the [Identity] in a certificate, never by
// host name, so a node may change its address. Host names in a server's
// certificate serve only API clients such as curl.
package pki

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strconv"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
)

// Role is the kind of node that a certificate names.
type Role string

const (
	// RoleServer is an `umbra server` process.
	RoleServer Role = "server"
	// RoleAgent is an `umbra agent` process, which acts only for Identity.Cells.
	RoleAgent Role = "agent"
	// RoleHardware is the simulator, or an adapter for real hardware.
	RoleHardware Role = "hardware"
)

const (
	cellScheme = "cell"
	// maxCellListBytes keeps a certificate under the 256 KiB that crypto/tls accepts.
	maxCellListBytes = 240 << 10
	// cellEncodingBytes is the size of a cell's URI without its name.
	cellEncodingBytes = len(cellScheme) + 3
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// ValidateName checks the name of a server, platform or cell. A valid name is safe as a file name.
func ValidateName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%.70q must be 1 to 63 letters, digits, '.', '_' or '-', and start with a letter or digit", name)
	}
	return nil
}

// Identity is what a certificate asserts about its holder.
type Identity struct {
	Role Role   `json:"role"`
	Name string `json:"name"`
	// Cells lists the cells of an agent process. It is sorted in an identity read from a certificate.
	Cells []string `json:"cells,omitempty"`
	// Generation orders the certificates of a node without a clock. A revocation
	// voids every certificate of the node below some generation.
	Generation uint64 `json:"-"`
}

// HasCell reports whether an identity read from a certificate may act for cell.
func (i Identity) HasCell(cell string) bool {
	_, found := slices.BinarySearch(i.Cells, cell)
	return found
}

// String returns the role and the name, as in "server/server-0".
func (i Identity) String() string { return string(i.Role) + "/" + i.Name }

// Validate checks that the identity can be put in a certificate.
func (i Identity) Validate() error {
	if i.Role != RoleServer && i.Role != RoleAgent && i.Role != RoleHardware {
		return fmt.Errorf("role %q is not one of server, agent and hardware", i.Role)
	}
	if err := ValidateName(i.Name); err != nil {
		return fmt.Errorf("name %w", err)
	}
	if (i.Role == RoleAgent) != (len(i.Cells) > 0) {
		return errors.New("cells must be set for an agent, and only for an agent")
	}
	listBytes := 0
	for _, cell := range i.Cells {
		if err := ValidateName(cell); err != nil {
			return fmt.Errorf("cell %w", err)
		}
		listBytes += len(cell) + cellEncodingBytes
	}
	if listBytes > maxCellListBytes {
		return fmt.Errorf("the names of %d cells take %d bytes, and one certificate holds %d", len(i.Cells), listBytes, maxCellListBytes)
	}
	return nil
}

func (i Identity) encodeCells() []*url.URL {
	uris := make([]*url.URL, len(i.Cells))
	for index, cell := range i.Cells {
		uris[index] = &url.URL{Scheme: cellScheme, Opaque: cell}
	}
	return uris
}

func readIdentity(certificate *x509.Certificate) Identity {
	identity := Identity{Name: certificate.Subject.CommonName}
	identity.Generation, _ = strconv.ParseUint(certificate.Subject.SerialNumber, 10, 64) // Absent is generation 0.
	if units := certificate.Subject.OrganizationalUnit; len(units) == 1 {
		identity.Role = Role(units[0])
	}
	for _, uri := range certificate.URIs {
		if uri.Scheme == cellScheme {
			identity.Cells = append(identity.Cells, uri.Opaque)
		}
	}
	slices.Sort(identity.Cells)
	return identity
}

// GetPeerIdentity returns the peer's identity on a connection that uses one of
// this package's configurations. It returns false if the peer sent no certificate.
func GetPeerIdentity(state tls.ConnectionState) (Identity, bool) {
	if len(state.PeerCertificates) == 0 {
		return Identity{}, false
	}
	return readIdentity(state.PeerCertificates[0]), true
}

// GetCallerIdentity is GetPeerIdentity for the context of a gRPC handler.
func GetCallerIdentity(ctx context.Context) (Identity, bool) {
	caller, ok := peer.FromContext(ctx)
	if !ok {
		return Identity{}, false
	}
	info, ok := caller.AuthInfo.(credentials.TLSInfo)
	if !ok {
		return Identity{}, false
	}
	return GetPeerIdentity(info.State)
}

// Verifier returns an error unless it accepts a peer's authenticated identity.
type Verifier func(Identity) error

// ExpectRole accepts a node that has one of roles.
func ExpectRole(roles ...Role) Verifier {
	return func(actual Identity) error {
		if !slices.Contains(roles, actual.Role) {
			return fmt.Errorf("peer is %s, expected a role in %v", actual, roles)
		}
		return nil
	}
}

// ExpectServer accepts only the server with the given name.
func ExpectServer(name string) Verifier {
	return func(actual Identity) error {
		if actual.Role != RoleServer || actual.Name != name {
			return fmt.Errorf("peer is %s, expected server/%s", actual, name)
		}
		return nil
	}
}

// ExpectCell accepts only an agent that acts for cell.
func ExpectCell(cell string) Verifier {
	return func(actual Identity) error {
		if !actual.HasCell(cell) {
			return fmt.Errorf("peer is %s, expected the agent of cell %s", actual, cell)
		}
		return nil
	}
}
