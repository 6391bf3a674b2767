package checkpoint

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	pb "github.com/kobalt-orbital/umbra/internal/checkpoint/checkpointpb"
)

// A manifest is written in pathFormat, which every release reads, unless it needs compactFormat.
const (
	// pathFormat has whole paths, a digest for each hole, and hard links only to regular files.
	pathFormat = 1
	// compactFormat has names with the index of their parent, and chunks with their offset and size.
	compactFormat = 2

	// pathFormat may spend maxPathOverhead bytes, and maxPathOverheadPerEntry for each entry, on ancestors' names and on holes.
	maxPathOverhead         = 4 << 20
	maxPathOverheadPerEntry = 64
)

// chooseFormat returns pathFormat if that can hold the manifest, and in about the same size.
func (m *manifest) chooseFormat() uint32 {
	var overheadBytes int64
	for _, e := range m.entries {
		overheadBytes += int64(e.pathBytes-len(e.name)) + (divideRoundingUp(e.size, m.chunkSize)-int64(len(e.extents)))*digestSize
		if e.kind == kindHardLink {
			overheadBytes += int64(e.original.pathBytes)
			if e.original.kind != kindFile {
				return compactFormat
			}
		}
		for _, stored := range e.extents {
			if stored.offset%m.chunkSize != 0 || stored.getEnd() != min(stored.offset+m.chunkSize, e.size) {
				return compactFormat
			}
		}
	}
	if overheadBytes > maxPathOverhead+maxPathOverheadPerEntry*int64(len(m.entries)) {
		return compactFormat
	}
	return pathFormat
}

// encode sets m.encoded and m.format, unless they are set.
func (m *manifest) encode() (err error) {
	if m.encoded != nil {
		return nil
	}
	message := &pb.Manifest{ChunkSize: m.chunkSize, RootMode: m.rootMode, Entries: make([]*pb.Entry, len(m.entries))}
	for index, e := range m.entries {
		message.Entries[index] = &pb.Entry{Kind: e.kind, Mode: e.mode, ModifiedUnixNanos: e.modifiedNanos, Size: e.size, Target: []byte(e.target)}
	}
	m.format = m.chooseFormat()
	if m.format == pathFormat {
		m.addPathFields(message)
	} else {
		m.addCompactFields(message)
	}
	if size := proto.Size(message); size > maxManifestBytes {
		return fmt.Errorf("manifest has %d bytes, limit %d: %w", size, maxManifestBytes, ErrTooLarge)
	}
	m.encoded, err = proto.Marshal(message)
	return err
}

func (m *manifest) addPathFields(message *pb.Manifest) {
	for index, e := range m.entries {
		encoded := message.Entries[index]
		encoded.Path = []byte(e.getPath())
		if e.kind == kindHardLink {
			encoded.Target = []byte(e.original.getPath())
		}
		encoded.ChunkDigests = make([]byte, divideRoundingUp(e.size, m.chunkSize)*digestSize)
		for _, stored := range e.extents {
			copy(encoded.ChunkDigests[stored.offset/m.chunkSize*digestSize:], stored.digest[:])
		}
	}
}

func (m *manifest) addCompactFields(message *pb.Manifest) {
	message.IsCompact = true
	numbers := make(map[*entry]uint32, len(m.entries))
	for index, e := range m.entries {
		numbers[e] = uint32(index + 1)
		encoded := message.Entries[index]
		encoded.Path = []byte(e.name)
		encoded.ParentNumber, encoded.OriginalNumber = numbers[e.parent], numbers[e.original]
		var end int64
		for _, stored := range e.extents {
			encoded.ChunkDigests = append(encoded.ChunkDigests, stored.digest[:]...)
			encoded.HoleSizes = append(encoded.HoleSizes, stored.offset-end)
			encoded.ChunkSizes = append(encoded.ChunkSizes, int64(stored.size))
			end = stored.getEnd()
		}
	}
}
