package checkpoint

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"google.golang.org/protobuf/proto"

	pb "github.com/kobalt-orbital/umbra/internal/checkpoint/checkpointpb"
)

const (
	// recordMagic ends in the format version.
	recordMagic      = "UMBRAVR1"
	recordPrefixSize = len(recordMagic) + 4 + digestSize
	maxHeaderBytes   = MaxMetadataBytes + 1024
	maxRecordBytes   = recordPrefixSize + maxHeaderBytes + treeKindCount*maxManifestBytes
)

// record is the content of a version file, which is also what a sender offers:
//
//	magic | header size (uint32) | header digest | header | state manifest | result manifest
type record struct {
	Snapshot
	encoded   []byte
	manifests [treeKindCount]*pb.Manifest // nil for an absent tree
}

func newRecord(id ObjectID, version Version, metadata []byte, manifests [treeKindCount]*pb.Manifest) (*record, error) {
	if len(metadata) > MaxMetadataBytes {
		return nil, fmt.Errorf("metadata has %d bytes, limit %d: %w", len(metadata), MaxMetadataBytes, ErrTooLarge)
	}
	var trees [treeKindCount]*pb.TreeHeader
	var body []byte
	for kind, manifest := range manifests {
		if manifest == nil {
			continue
		}
		start := len(body)
		var err error
		if body, err = (proto.MarshalOptions{}).MarshalAppend(body, manifest); err != nil {
			return nil, err
		}
		encoded := body[start:]
		if len(encoded) > maxManifestBytes {
			return nil, fmt.Errorf("manifest has %d bytes, limit %d: %w", len(encoded), maxManifestBytes, ErrTooLarge)
		}
		digest := computeDigest(encoded)
		trees[kind] = &pb.TreeHeader{ManifestDigest: digest[:], ManifestSize: int64(len(encoded))}
		for c := range iterateChunks(manifest.ChunkSize, manifest.Entries...) {
			trees[kind].DataBytes += int64(c.size)
		}
	}
	header := &pb.RecordHeader{
		Object: uint64(id), Epoch: version.Epoch, Sequence: version.Sequence,
		Metadata: metadata, State: trees[StateTree], Result: trees[ResultTree],
	}
	encodedHeader, err := proto.Marshal(header)
	if err != nil {
		return nil, err
	}
	headerDigest := computeDigest(encodedHeader)
	prefix := binary.LittleEndian.AppendUint32([]byte(recordMagic), uint32(len(encodedHeader)))
	encoded := bytes.Join([][]byte{prefix, headerDigest[:], encodedHeader, body}, nil)
	return &record{Snapshot: newSnapshot(header), encoded: encoded, manifests: manifests}, nil
}

func newTree(header *pb.TreeHeader) Tree {
	tree := Tree{Bytes: header.GetDataBytes()}
	copy(tree.Digest[:], header.GetManifestDigest())
	return tree
}

func newSnapshot(header *pb.RecordHeader) Snapshot {
	return Snapshot{
		Object: ObjectID(header.Object), Version: Version{header.Epoch, header.Sequence},
		State: newTree(header.State), Result: newTree(header.Result), Metadata: header.Metadata,
	}
}

// readRecordHeader reads a record up to its manifests, and checks that it
// belongs to the expected object and version.
func readRecordHeader(reader io.Reader, id ObjectID, version Version) (*pb.RecordHeader, error) {
	var prefix [recordPrefixSize]byte
	if _, err := io.ReadFull(reader, prefix[:]); err != nil {
		return nil, classifyReadError(err)
	}
	size := binary.LittleEndian.Uint32(prefix[len(recordMagic):])
	if string(prefix[:len(recordMagic)]) != recordMagic || size > maxHeaderBytes {
		return nil, fmt.Errorf("record has magic=%q, header size=%d: %w", prefix[:len(recordMagic)], size, ErrCorrupt)
	}
	encoded := make([]byte, size)
	if _, err := io.ReadFull(reader, encoded); err != nil {
		return nil, classifyReadError(err)
	}
	header := &pb.RecordHeader{}
	if computeDigest(encoded) != Digest(prefix[len(recordMagic)+4:]) || proto.Unmarshal(encoded, header) != nil {
		return nil, fmt.Errorf("record header does not match its digest: %w", ErrCorrupt)
	}
	if actual := newSnapshot(header); actual.Object != id || actual.Version != version {
		return nil, fmt.Errorf("record belongs to object %d version %s: %w", actual.Object, actual.Version, ErrCorrupt)
	}
	return header, nil
}

func decodeRecord(encoded []byte, id ObjectID, version Version) (*record, error) {
	reader := bytes.NewBuffer(encoded)
	header, err := readRecordHeader(reader, id, version)
	if err != nil {
		return nil, err
	}
	decoded := &record{Snapshot: newSnapshot(header), encoded: encoded}
	for kind, tree := range []*pb.TreeHeader{header.State, header.Result} {
		if tree == nil {
			continue
		}
		manifest := reader.Next(max(0, int(tree.ManifestSize)))
		if digest := computeDigest(manifest); !bytes.Equal(digest[:], tree.ManifestDigest) {
			return nil, fmt.Errorf("%s manifest does not match its digest: %w", TreeKind(kind), ErrCorrupt)
		}
		if decoded.manifests[kind], err = decodeManifest(manifest); err != nil {
			return nil, err
		}
	}
	return decoded, nil
}

// listChunks returns the distinct chunks of the records, in file order.
func listChunks(records ...*record) []chunk {
	var chunks []chunk
	seen := map[chunk]bool{}
	for _, r := range records {
		for _, manifest := range r.manifests {
			for c := range iterateChunks(manifest.GetChunkSize(), manifest.GetEntries()...) {
				if !seen[c] {
					seen[c] = true
					chunks = append(chunks, c)
				}
			}
		}
	}
	return chunks
}

// isSameVersion reports whether two snapshots agree, apart from a state tree
// that one holder has released.
func isSameVersion(a, b Snapshot) bool {
	return a.Result == b.Result && bytes.Equal(a.Metadata, b.Metadata) &&
		(a.State == b.State || !a.State.Exists() || !b.State.Exists())
}

func isEndOfFile(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}
