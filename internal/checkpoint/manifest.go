package checkpoint

import (
	"fmt"
	"iter"
	"path"
	"path/filepath"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "github.com/kobalt-orbital/umbra/internal/checkpoint/checkpointpb"
)

const (
	minChunkSize = 4 << 10
	maxChunkSize = 1 << 20
	// maxSparseChunkCount keeps the manifest of a sparse tree within 2 MiB, up to 64 GiB.
	maxSparseChunkCount = 1 << 16
	// segmentSize is the part of a file that one worker captures or restores.
	segmentSize = 4 << 20
)

// chooseChunkSize returns the chunk size for a tree of dataBytes, or apparentBytes
// with its holes, whose previous version used previousSize (0 if there is none).
//
// A version costs about one chunk per modified range, for the range's edges, and
// one digest per chunk, for the manifest. With a handful of ranges the sum is least
// near the square root of 8*dataBytes: 16 KiB for 20 MB, 512 KiB for 20 GB. A hole
// takes a digest too, so a sparse tree may need larger chunks. A new
// size invalidates every stored chunk, so it must be four times the previous one.
func chooseChunkSize(dataBytes, apparentBytes, previousSize int64) int64 {
	size := int64(minChunkSize)
	for size < maxChunkSize && (size*size < 8*dataBytes || size*maxSparseChunkCount < apparentBytes) {
		size *= 2
	}
	if size < 4*previousSize {
		return previousSize
	}
	return size
}

func divideRoundingUp(dividend, divisor int64) int64 { return (dividend + divisor - 1) / divisor }

// getChunk returns the chunk at index of a file that is split at chunkSize.
func getChunk(file *pb.Entry, chunkSize, index int64) chunk {
	return chunk{
		digest: Digest(file.ChunkDigests[index*digestSize:]),
		size:   int(min(chunkSize, file.Size-index*chunkSize)),
	}
}

func countChunks(file *pb.Entry) int64 { return int64(len(file.GetChunkDigests()) / digestSize) }

// iterateChunks yields the chunks of entries that are not holes, with repeats.
func iterateChunks(chunkSize int64, entries ...*pb.Entry) iter.Seq[chunk] {
	return func(yield func(chunk) bool) {
		for _, entry := range entries {
			for index := range countChunks(entry) {
				if c := getChunk(entry, chunkSize, index); !c.isHole() && !yield(c) {
					return
				}
			}
		}
	}
}

// segment is the chunks [first, end) of one file. An empty file has one.
type segment struct {
	file       *pb.Entry
	first, end int64
}

func appendSegments(segments []segment, file *pb.Entry, chunkSize int64) []segment {
	chunkCount, step := countChunks(file), segmentSize/chunkSize
	for first := int64(0); first == 0 || first < chunkCount; first += step {
		segments = append(segments, segment{file, first, min(first+step, chunkCount)})
	}
	return segments
}

// decodeManifest parses a manifest and checks that it is safe to restore: every
// path is local and unique, and its parent is a directory of the same manifest.
func decodeManifest(encoded []byte) (*pb.Manifest, error) {
	manifest := &pb.Manifest{}
	if err := proto.Unmarshal(encoded, manifest); err != nil {
		return nil, fmt.Errorf("decode manifest: %w: %w", err, ErrCorrupt)
	}
	chunkSize := manifest.ChunkSize
	if chunkSize < minChunkSize || chunkSize > maxChunkSize {
		return nil, fmt.Errorf("manifest has chunk_size=%d: %w", chunkSize, ErrCorrupt)
	}
	kinds := make(map[string]pb.EntryKind, len(manifest.Entries)+1)
	kinds["."] = pb.EntryKind_ENTRY_KIND_DIRECTORY
	for _, entry := range manifest.Entries {
		if defect := findEntryDefect(entry, chunkSize, kinds); defect != "" {
			return nil, fmt.Errorf("manifest entry %q: %s: %w", entry.Path, defect, ErrCorrupt)
		}
		kinds[string(entry.Path)] = entry.Kind
	}
	return manifest, nil
}

// findEntryDefect describes why entry cannot follow the entries in kinds, or
// returns "".
func findEntryDefect(entry *pb.Entry, chunkSize int64, kinds map[string]pb.EntryKind) string {
	name := string(entry.Path)
	_, isDuplicate := kinds[name]
	targetKind, hasTarget := kinds[string(entry.Target)]
	switch {
	case len(name) > MaxPathBytes || !filepath.IsLocal(name) || path.Clean(name) != name || strings.Contains(name, "\x00"):
		return "path is not clean and local"
	case isDuplicate:
		return "duplicate path"
	case kinds[path.Dir(name)] != pb.EntryKind_ENTRY_KIND_DIRECTORY:
		return "parent is not an earlier directory"
	case pb.EntryKind_name[int32(entry.Kind)] == "":
		return "unknown kind"
	case entry.Size < 0 || entry.Size > MaxTreeBytes || entry.Size > 0 && entry.Kind != pb.EntryKind_ENTRY_KIND_FILE:
		return "size is out of range"
	case int64(len(entry.ChunkDigests)) != divideRoundingUp(entry.Size, chunkSize)*digestSize:
		return "chunk count does not match size"
	case entry.Kind == pb.EntryKind_ENTRY_KIND_HARD_LINK && (!hasTarget || targetKind != pb.EntryKind_ENTRY_KIND_FILE):
		return "hard link target is not an earlier file"
	}
	return ""
}
