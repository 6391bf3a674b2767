package checkpoint

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "github.com/kobalt-orbital/umbra/internal/checkpoint/checkpointpb"
)

// A manifest is written in pathFormat, which every release reads, unless it needs a later one.
const (
	// pathFormat has whole paths, a digest for each hole, and hard links only to regular files.
	pathFormat = 1
	// compactFormat has names with the index of their parent, and chunks with their offset and size.
	compactFormat = 2
	// anchoredFormat is compactFormat with the anchors of files.
	anchoredFormat = 3

	// pathFormat may spend maxPathOverhead bytes, and maxPathOverheadPerEntry for each entry, on ancestors' names and on holes.
	maxPathOverhead         = 4 << 20
	maxPathOverheadPerEntry = 64
)

// chooseFormat returns the earliest format that can hold the manifest, and in about the same size.
func (m *manifest) chooseFormat() uint32 {
	if slices.ContainsFunc(m.entries, func(e *entry) bool { return len(e.anchors) > 0 }) {
		return anchoredFormat
	}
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
		encoded.Path, encoded.Anchors = []byte(e.name), e.anchors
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

var errChunkCount = errors.New("chunk count does not match size")

// manifestDecoder holds the entries that have been decoded so far.
type manifestDecoder struct {
	manifest
	entriesByKey  map[entryKey]*entry
	entriesByPath map[string]*entry // only in pathFormat
}

// decodeManifest parses a manifest and checks that it is safe to restore: every
// path is local and unique, and its parent is a directory of the same manifest.
func decodeManifest(encoded []byte) (*manifest, error) {
	message := &pb.Manifest{}
	if err := proto.Unmarshal(encoded, message); err != nil {
		return nil, fmt.Errorf("decode manifest: %w: %w", err, ErrCorrupt)
	}
	if size := message.ChunkSize; size < minChunkSize || size > maxChunkSize || bits.OnesCount64(uint64(size)) != 1 {
		return nil, fmt.Errorf("manifest has chunk_size=%d: %w", size, ErrCorrupt)
	}
	d := &manifestDecoder{
		manifest:     manifest{chunkSize: message.ChunkSize, rootMode: message.RootMode, encoded: encoded, format: pathFormat},
		entriesByKey: make(map[entryKey]*entry, len(message.Entries)), entriesByPath: map[string]*entry{},
	}
	if message.IsCompact {
		d.format = compactFormat
	}
	for _, encodedEntry := range message.Entries {
		if err := d.addEntry(encodedEntry); err != nil {
			return nil, fmt.Errorf("manifest entry %.200q: %w: %w", encodedEntry.Path, err, ErrCorrupt)
		}
	}
	return new(d.manifest), nil
}

func (d *manifestDecoder) addEntry(message *pb.Entry) error {
	e := &entry{kind: message.Kind, mode: message.Mode, modifiedNanos: message.ModifiedUnixNanos, fileContent: fileContent{size: message.Size}}
	if e.size < 0 || e.size > MaxTreeBytes || e.size > 0 && e.kind != kindFile {
		return errors.New("size is out of range")
	}
	decodeFields := d.decodePathFields
	if d.format >= compactFormat {
		decodeFields = d.decodeCompactFields
	}
	if err := decodeFields(e, message); err != nil {
		return err
	}
	e.pathBytes = e.countPathBytes()
	switch {
	case e.name == "" || e.name == "." || e.name == ".." || strings.ContainsAny(e.name, "/\x00") || e.pathBytes > MaxPathBytes:
		return errors.New("path is not clean and local")
	case d.entriesByKey[e.entryKey] != nil:
		return errors.New("duplicate path")
	case e.parent != nil && e.parent.kind != kindDirectory:
		return errors.New("parent is not a directory")
	case pb.EntryKind_name[int32(e.kind)] == "":
		return errors.New("unknown kind")
	case e.kind == kindHardLink && (e.original == nil || e.original.kind == kindDirectory || e.original.kind == kindHardLink):
		return errors.New("hard link target is not an earlier file")
	case e.kind == kindDirectory:
		e.directory = e.getParentDirectory().NewChild(e.name)
	case e.kind == kindSymlink:
		e.target = string(message.Target)
	}
	d.entries, d.entriesByKey[e.entryKey] = append(d.entries, e), e
	return nil
}

func (d *manifestDecoder) decodePathFields(e *entry, message *pb.Entry) error {
	path := string(message.Path)
	separatorIndex := strings.LastIndexByte(path, '/')
	e.name = path[separatorIndex+1:]
	if separatorIndex >= 0 {
		e.parent = d.entriesByPath[path[:separatorIndex]]
		if e.parent == nil {
			return errors.New("parent is not an earlier entry")
		}
	}
	if original := d.entriesByPath[string(message.Target)]; e.kind == kindHardLink && original != nil && original.kind == kindFile {
		e.original = original
	}
	if int64(len(message.ChunkDigests)) != divideRoundingUp(e.size, d.chunkSize)*digestSize {
		return errChunkCount
	}
	e.extents = listAlignedExtents(message.ChunkDigests, e.size, d.chunkSize)
	d.entriesByPath[path] = e
	return nil
}

func (d *manifestDecoder) decodeCompactFields(e *entry, message *pb.Entry) error {
	if int(max(message.ParentNumber, message.OriginalNumber)) > len(d.entries) {
		return errors.New("parent or hard link target is not an earlier entry")
	}
	e.name = string(message.Path)
	if message.ParentNumber > 0 {
		e.parent = d.entries[message.ParentNumber-1]
	}
	if message.OriginalNumber > 0 {
		e.original = d.entries[message.OriginalNumber-1]
	}
	if len(message.HoleSizes) != len(message.ChunkSizes) || len(message.ChunkDigests) != len(message.ChunkSizes)*digestSize {
		return errChunkCount
	}
	fileGrid := grid{d.chunkSize, message.Anchors}
	if !fileGrid.isValid(e.size) {
		return errors.New("anchors are out of order or out of range")
	}
	if e.anchors = message.Anchors; len(e.anchors) > 0 {
		d.format = anchoredFormat
	}
	var end int64
	for index, size := range message.ChunkSizes {
		holeSize := message.HoleSizes[index]
		offset := end + holeSize
		if _, chunkEnd := fileGrid.findChunk(offset); holeSize < 0 || holeSize > e.size-end || size <= 0 || size > min(e.size, chunkEnd)-offset {
			return fmt.Errorf("chunk %d is out of range", index)
		}
		e.extents, end = append(e.extents, extent{offset, chunk{Digest(message.ChunkDigests[index*digestSize:]), int(size)}}), offset+size
	}
	return nil
}
