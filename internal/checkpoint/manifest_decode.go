package checkpoint

import (
	"errors"
	"fmt"
	"math/bits"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "github.com/kobalt-orbital/umbra/internal/checkpoint/checkpointpb"
)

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
	e := &entry{kind: message.Kind, mode: message.Mode, modifiedNanos: message.ModifiedUnixNanos, size: message.Size}
	if e.size < 0 || e.size > MaxTreeBytes || e.size > 0 && e.kind != kindFile {
		return errors.New("size is out of range")
	}
	decodeFields := d.decodePathFields
	if d.format == compactFormat {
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
	var end int64
	for index, size := range message.ChunkSizes {
		holeSize := message.HoleSizes[index]
		offset := end + holeSize
		if holeSize < 0 || holeSize > e.size-end || size <= 0 || size > min(e.size-offset, d.chunkSize-offset%d.chunkSize) {
			return fmt.Errorf("chunk %d is out of range", index)
		}
		e.extents, end = append(e.extents, extent{offset, chunk{Digest(message.ChunkDigests[index*digestSize:]), int(size)}}), offset+size
	}
	return nil
}
