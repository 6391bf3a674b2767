// Package directory holds the cluster directory: the servers, the replicas of
// each shard, the routing tables, and the secrets that issue certificates and tokens.
package directory

import (
	"cmp"
	"crypto/ed25519"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory/directorypb"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/cluster/seal"
)

const (
	// FormatVersion is the newest version of the stored directory.
	FormatVersion = 6
	// FileName is the file of a server's credentials directory that holds its copy.
	FileName = "directory.json"
	// MaxShards is the largest number of shards.
	MaxShards = 256
	// maxPlatforms is ten times the largest supported fleet.
	maxPlatforms = 40_000
)

// Directory is one revision of the directory. It is immutable, and safe for concurrent use.
type Directory struct {
	*directorypb.Directory
}

// Load reads a server's copy from its credentials directory.
func Load(credentialsDirectory string) (Directory, error) {
	path := filepath.Join(credentialsDirectory, FileName)
	data, err := os.ReadFile(path)
	if err != nil {
		return Directory{}, err
	}
	loaded := Directory{&directorypb.Directory{}}
	if err := protojson.Unmarshal(data, loaded.Directory); err != nil {
		return Directory{}, fmt.Errorf("%s: %w", path, err)
	}
	if err := loaded.Validate(); err != nil {
		return Directory{}, fmt.Errorf("%s: %w", path, err)
	}
	return loaded, nil
}

// Save atomically replaces the copy in a server's credentials directory.
func (d Directory) Save(credentialsDirectory string) error {
	data, err := protojson.MarshalOptions{Multiline: true, UseProtoNames: true}.Marshal(d.Directory)
	if err != nil {
		return err
	}
	return pki.WriteSecretFile(filepath.Join(credentialsDirectory, FileName), data)
}

// Validate checks the references between the directory's parts.
func (d Directory) Validate() error {
	switch {
	case d.FormatVersion < 1 || d.FormatVersion > FormatVersion:
		return fmt.Errorf("format_version is %d, expected 1 to %d", d.FormatVersion, FormatVersion)
	case int(d.SigningAuthority) >= len(d.Authorities):
		return fmt.Errorf("signing_authority is %d, and there are %d authorities", d.SigningAuthority, len(d.Authorities))
	case len(d.Platforms) > maxPlatforms:
		return fmt.Errorf("there would be %d platforms, and the limit is %d", len(d.Platforms), maxPlatforms)
	case len(d.TokenKeySeed) != ed25519.SeedSize:
		return fmt.Errorf("token_key_seed has %d bytes, expected %d", len(d.TokenKeySeed), ed25519.SeedSize)
	}
	for platform, shard := range d.Platforms {
		if int(shard) >= len(d.Shards) {
			return fmt.Errorf("platform %s is on shard %d, and there are %d shards", platform, shard, len(d.Shards))
		}
	}
	for index, shard := range d.Shards {
		if len(shard.Replicas) == 0 || len(slices.Compact(slices.Sorted(slices.Values(shard.Replicas)))) < len(shard.Replicas) {
			return fmt.Errorf("shard %d has the replicas %q, expected one or more distinct servers", index, shard.Replicas)
		}
		for _, name := range shard.Replicas {
			if d.FindServer(name) == nil {
				return fmt.Errorf("shard %d has a replica on the unknown server %s", index, name)
			}
		}
	}
	return cmp.Or(d.validateSealingKeys(), d.validateSlots())
}

// Edit returns a mutable copy at the next revision.
func (d Directory) Edit() Directory {
	edited := proto.CloneOf(d.Directory)
	edited.Revision++
	edited.Platforms, edited.RevokedTokens, edited.RevokedNodes = allocateMap(edited.Platforms), allocateMap(edited.RevokedTokens), allocateMap(edited.RevokedNodes)
	return Directory{edited}
}

func allocateMap[V any](entries map[string]V) map[string]V {
	if entries == nil {
		return map[string]V{}
	}
	return entries
}

// HasSameContent reports whether the result of base.Edit is still unchanged.
func (d Directory) HasSameContent(base Directory) bool {
	return proto.Equal(d.Directory, base.Edit().Directory)
}

// FindServer returns the server with the given name, or nil.
func (d Directory) FindServer(name string) *directorypb.Server {
	for _, server := range d.Servers {
		if server.Name == name {
			return server
		}
	}
	return nil
}

// ListServerAddresses returns the host:port of each server.
func (d Directory) ListServerAddresses() []string {
	addresses := make([]string, len(d.Servers))
	for index, server := range d.Servers {
		addresses[index] = server.Address
	}
	return addresses
}

// JoinAuthoritiesPEM returns the certificates of the trusted authorities.
func (d Directory) JoinAuthoritiesPEM() string {
	var joined strings.Builder
	for _, authority := range d.Authorities {
		joined.WriteString(authority.CertificatePem)
	}
	return joined.String()
}

// ParseSigningAuthority returns the authority that issues certificates.
func (d Directory) ParseSigningAuthority() (*pki.Authority, error) {
	authority := d.Authorities[d.SigningAuthority]
	return pki.ParseAuthority([]byte(authority.CertificatePem), []byte(authority.KeyPem))
}

// IssueCertificate returns, in PEM, a certificate of identity.Generation for the key publicDER.
func (d Directory) IssueCertificate(identity pki.Identity, hosts []string, publicDER []byte) (string, error) {
	publicKey, err := pki.ParsePublicKey(publicDER)
	if err != nil {
		return "", err
	}
	authority, err := d.ParseSigningAuthority()
	if err != nil {
		return "", err
	}
	lifetime := time.Duration(d.CertificateLifetimeSeconds) * time.Second
	certificatePEM, err := authority.IssueCertificate(identity, hosts, publicKey, lifetime)
	return string(certificatePEM), err
}

// HasSigned reports whether certificate is from the signing authority.
func (d Directory) HasSigned(certificate *x509.Certificate) (bool, error) {
	authority, err := d.ParseSigningAuthority()
	if err != nil {
		return false, err
	}
	return authority.HasIssued(certificate), nil
}

// IssueBundle returns the credentials of a node, with a new key.
func (d Directory) IssueBundle(identity pki.Identity, hosts []string) (pki.Bundle, error) {
	key, err := pki.GenerateKey()
	if err != nil {
		return pki.Bundle{}, err
	}
	identity.Generation = d.GetGeneration(identity)
	certificatePEM, err := d.IssueCertificate(identity, hosts, key.PublicDER)
	return pki.Bundle{
		CertificatePEM:  certificatePEM,
		KeyPEM:          string(key.PEM),
		AuthoritiesPEM:  d.JoinAuthoritiesPEM(),
		ServerAddresses: d.ListServerAddresses(),
		TokenPublicKey:  d.DeriveTokenPublicKey(),
	}, err
}

// GenerateAuthority returns the record of a new certificate authority.
func GenerateAuthority() (*directorypb.Authority, error) {
	certificatePEM, keyPEM, err := pki.GenerateAuthority()
	return &directorypb.Authority{CertificatePem: string(certificatePEM), KeyPem: string(keyPEM)}, err
}

const (
	// sealingFormatVersion is the first version with SealingKeys.
	sealingFormatVersion = 2
	// timedFormatVersion is the first version with the times of platform moves, and with generations that follow the clock after a restore.
	timedFormatVersion = 3
)

func (d Directory) needsSealingKeys() bool { return d.FormatVersion >= sealingFormatVersion }

// Upgrade raises a directory that is being edited to version, unless it has a later one.
func (d Directory) Upgrade(version uint32) {
	d.FormatVersion = max(d.FormatVersion, version)
	if d.needsSealingKeys() && len(d.SealingKeys) == 0 {
		d.SealingKeys = [][]byte{seal.GenerateKey()}
	}
}

func (d Directory) validateSealingKeys() error {
	if d.needsSealingKeys() != (len(d.SealingKeys) > 0) {
		return fmt.Errorf("format_version is %d with %d sealing_keys, expected keys from version %d on", d.FormatVersion, len(d.SealingKeys), sealingFormatVersion)
	}
	for index, key := range d.SealingKeys {
		if len(key) != seal.KeyBytes {
			return fmt.Errorf("sealing_keys[%d] has %d bytes, expected %d", index, len(key), seal.KeyBytes)
		}
	}
	return nil
}

// View is a revision of the directory with the tables that routing derives from it. It is immutable.
type View struct {
	Directory
	// ShardCount is the number of shards that are ready.
	ShardCount uint32
	// PopulatedShards lists the shards that have a platform.
	PopulatedShards []uint32
	// StorageShards lists those that can keep copies on two platforms, or all of them if none can.
	StorageShards []uint32
}

// NewView derives the tables of source.
func NewView(source Directory) *View {
	derived := &View{Directory: source, ShardCount: source.CountReadyShards()}
	for shard, platformCount := range source.CountPlatforms() {
		if platformCount > 0 {
			derived.PopulatedShards = append(derived.PopulatedShards, uint32(shard))
		}
		if platformCount > 1 {
			derived.StorageShards = append(derived.StorageShards, uint32(shard))
		}
	}
	if len(derived.StorageShards) == 0 {
		derived.StorageShards = derived.PopulatedShards
	}
	return derived
}
