package checkpoint

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"syscall"

	"lukechampine.com/blake3"
)

// Errors that callers can test with [errors.Is], also when a peer reports them.
var (
	// ErrNotFound means that the version, tree or file is not stored.
	ErrNotFound = errors.New("not found")
	// ErrCorrupt means that stored or received bytes do not match their digest.
	ErrCorrupt = errors.New("corrupt data")
	// ErrDiskFull means that the file system has no space left.
	ErrDiskFull error = syscall.ENOSPC
	// ErrTooLarge means that a tree exceeds its quota or a format limit.
	ErrTooLarge = errors.New("size limit exceeded")
	// ErrChanged means that a tree that had to stay unchanged during its capture did not.
	ErrChanged = errors.New("the directory changed during its capture")
	// ErrConflict means that the version is already stored with other content.
	ErrConflict = errors.New("version already has other content")
	// ErrUnauthorized means that the peer's Authorize callback refused access.
	ErrUnauthorized = errors.New("transfer not authorized")
	// ErrUnreachable means that the peer is down, disconnected or stalled.
	ErrUnreachable = errors.New("peer unreachable")
	// ErrCongested is the ErrUnreachable of a receipt while the link delays other bytes too, and so shows no fault of the peer.
	ErrCongested = fmt.Errorf("%w on a congested link", ErrUnreachable)
)

// Format limits. Exceeding one gives [ErrTooLarge].
const (
	// MaxTreeBytes bounds the sum of a tree's file sizes, holes included.
	MaxTreeBytes = 1 << 40
	// MaxTreeEntries bounds the files, directories and links of a tree.
	MaxTreeEntries = 1_000_000
	// MaxTreeNameBytes bounds the sum of a tree's file names and symlink targets.
	MaxTreeNameBytes = 64 << 20
	// MaxTreeChunks bounds a tree's chunks. Each separate range of a sparse file is at least one.
	MaxTreeChunks = 4_000_000
	// MaxPathBytes bounds a path relative to the tree's root.
	MaxPathBytes = 4095
	// MaxMetadataBytes bounds [Snapshot.Metadata].
	MaxMetadataBytes = 256 << 10

	maxManifestBytes = 256 << 20
)

// ObjectID identifies a task's checkpoints and results, or an artifact.
type ObjectID uint64

// Digest is a BLAKE3 hash.
type Digest [digestSize]byte

const digestSize = 32

func computeDigest(data []byte) Digest { return blake3.Sum256(data) }

// String returns the digest in hexadecimal.
func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// Version orders the snapshots of an object by epoch, then by sequence.
type Version struct {
	Epoch    uint64
	Sequence uint64
}

// Compare returns -1, 0 or +1 as v is older than, equal to or newer than other.
func (v Version) Compare(other Version) int {
	return cmp.Or(cmp.Compare(v.Epoch, other.Epoch), cmp.Compare(v.Sequence, other.Sequence))
}

// String returns "<epoch>-<sequence>".
func (v Version) String() string { return fmt.Sprintf("%d-%d", v.Epoch, v.Sequence) }

// TreeKind selects one of a version's two trees.
type TreeKind int

const (
	// StateTree is a job's state directory.
	StateTree TreeKind = iota
	// ResultTree is a job's outputs and logs, or an artifact's content.
	ResultTree

	treeKindCount = 2
)

// String returns "state" or "result".
func (k TreeKind) String() string { return [treeKindCount]string{"state", "result"}[k] }

// Tree identifies a directory tree. The zero value is an absent tree.
type Tree struct {
	// Digest is the digest of the tree's manifest.
	Digest Digest
	// Bytes is the sum of the file sizes, without holes.
	Bytes int64
}

// Exists reports whether the version has this tree.
func (t Tree) Exists() bool { return t.Digest != Digest{} }

// Snapshot describes one verified version of an object.
type Snapshot struct {
	Object  ObjectID
	Version Version
	State   Tree
	Result  Tree
	// Metadata is opaque to the store, and is replicated with the version.
	Metadata []byte
}

// chunk identifies a run of bytes by content.
type chunk struct {
	digest Digest
	size   int
}

func (c chunk) verify(data []byte) error {
	if actual := computeDigest(data); actual != c.digest {
		return fmt.Errorf("chunk %s has digest %s: %w", c.digest, actual, ErrCorrupt)
	}
	return nil
}

// verifyChunks checks data, which is as long as chunks together.
func verifyChunks(chunks []chunk, data []byte) error {
	for _, c := range chunks {
		if err := c.verify(data[:c.size]); err != nil {
			return err
		}
		data = data[c.size:]
	}
	return nil
}

func sumChunkSizes(chunks []chunk) (total int64) {
	for _, c := range chunks {
		total += int64(c.size)
	}
	return total
}
