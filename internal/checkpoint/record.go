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
	// recordMagic is followed by one digit, the highest format of the record's manifests.
	recordMagic      = "UMBRAVR"
	recordMagicSize  = len(recordMagic) + 1
	recordPrefixSize = recordMagicSize + 4 + digestSize
	maxHeaderBytes   = MaxMetadataBytes + 1024
	maxRecordBytes   = recordPrefixSize + maxHeaderBytes + treeKindCount*maxManifestBytes
)

// record is the content of a version file, which is also what a sender offers:
//
//	magic | header size (uint32) | header digest | header | state manifest | result manifest
type record struct {
	Snapshot
	encoded   []byte
	manifests [treeKindCount]*manifest // nil for an absent tree
}

func newRecord(id ObjectID, version Version, metadata []byte, manifests [treeKindCount]*manifest) (*record, error) {
	if len(metadata) > MaxMetadataBytes {
		return nil, fmt.Errorf("metadata has %d bytes, limit %d: %w", len(metadata), MaxMetadataBytes, ErrTooLarge)
	}
	var trees [treeKindCount]*pb.TreeHeader
	var bodies [treeKindCount][]byte
	var format uint32
	for kind, m := range manifests {
		if m == nil {
			continue
		}
		if err := m.encode(); err != nil {
			return nil, err
		}
		bodies[kind] = m.encoded
		if m.format != pathFormat {
			format = max(format, m.format)
		}
		digest := computeDigest(m.encoded)
		trees[kind] = &pb.TreeHeader{ManifestDigest: digest[:], ManifestSize: int64(len(m.encoded))}
		for c := range m.iterateChunks() {
			trees[kind].DataBytes += int64(c.size)
		}
	}
	header := &pb.RecordHeader{
		Object: uint64(id), Epoch: version.Epoch, Sequence: version.Sequence,
		Metadata: metadata, State: trees[StateTree], Result: trees[ResultTree], Format: format,
	}
	encoded, err := encodeRecord(header, bodies[:]...)
	if err != nil {
		return nil, err
	}
	return &record{Snapshot: newSnapshot(header), encoded: encoded, manifests: manifests}, nil
}

func encodeRecord(header *pb.RecordHeader, manifests ...[]byte) ([]byte, error) {
	encodedHeader, err := proto.Marshal(header)
	if err != nil {
		return nil, err
	}
	headerDigest := computeDigest(encodedHeader)
	prefix := binary.LittleEndian.AppendUint32([]byte(formatMagic(header)), uint32(len(encodedHeader)))
	return bytes.Join(append([][]byte{prefix, headerDigest[:], encodedHeader}, manifests...), nil), nil
}

func formatMagic(header *pb.RecordHeader) string {
	return fmt.Sprint(recordMagic, max(pathFormat, header.Format))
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
	magic, size := string(prefix[:recordMagicSize]), binary.LittleEndian.Uint32(prefix[recordMagicSize:])
	if size > maxHeaderBytes {
		return nil, fmt.Errorf("record has magic=%q, header size=%d: %w", magic, size, ErrCorrupt)
	}
	encoded := make([]byte, size)
	if _, err := io.ReadFull(reader, encoded); err != nil {
		return nil, classifyReadError(err)
	}
	header := &pb.RecordHeader{}
	if computeDigest(encoded) != Digest(prefix[recordMagicSize+4:]) || proto.Unmarshal(encoded, header) != nil || magic != formatMagic(header) {
		return nil, fmt.Errorf("record header does not match its digest: %w", ErrCorrupt)
	}
	if header.Format > anchoredFormat {
		return nil, fmt.Errorf("record has format=%d, and this release reads up to %d: %w", header.Format, anchoredFormat, errors.ErrUnsupported)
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
		body := reader.Next(max(0, int(tree.ManifestSize)))
		if digest := computeDigest(body); !bytes.Equal(digest[:], tree.ManifestDigest) {
			return nil, fmt.Errorf("%s manifest does not match its digest: %w", TreeKind(kind), ErrCorrupt)
		}
		if decoded.manifests[kind], err = decodeManifest(body); err != nil {
			return nil, err
		}
	}
	return decoded, nil
}

// listChunks returns the distinct chunks of the records, in file order.
func listChunks(records ...*record) []chunk {
	maxCount := 0
	for _, r := range records {
		count := 0
		for _, m := range r.manifests {
			for _, e := range m.getEntries() {
				count += len(e.extents)
			}
		}
		maxCount = max(maxCount, count)
	}
	chunks, seen := make([]chunk, 0, maxCount), make(map[chunk]bool, maxCount)
	for _, r := range records {
		for _, m := range r.manifests {
			for c := range m.iterateChunks() {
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
