package checkpoint

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/filetree"
)

// restoredSegment is a range of a file that none of its extents crosses. The one at start 0 also creates and resizes the file.
type restoredSegment struct {
	file *entry
	// previous describes the file's present content, and is nil for a new file.
	previous   *entry
	start, end int64
}

// appendRestoredSegments appends the first segment of file, and each in which it has or had data.
func appendRestoredSegments(segments []restoredSegment, file, previous *entry) []restoredSegment {
	for start := int64(0); start == 0 || start < file.size; {
		end := start + segmentSize
		if crossing := selectExtents(file.extents, end, end); len(crossing) > 0 {
			end = crossing[0].offset
		}
		segments = append(segments, restoredSegment{file, previous, start, end})
		start = min(findNextData(file, end), findNextData(previous, end))
	}
	return segments
}

// findNextData returns the first offset from start at which file, which may be nil, has data, or MaxTreeBytes.
func findNextData(file *entry, start int64) int64 {
	if file != nil {
		if index := countExtentsBefore(file.extents, start); index < len(file.extents) {
			return max(start, file.extents[index].offset)
		}
	}
	return MaxTreeBytes
}

// compareExtents returns the extents of next that present lacks, and those of present that next does not overwrite exactly.
func compareExtents(present, next []extent) (added, obsolete []extent) {
	for _, stored := range next {
		for len(present) > 0 && (present[0].offset < stored.offset || present[0].offset == stored.offset && present[0].size != stored.size) {
			obsolete, present = append(obsolete, present[0]), present[1:]
		}
		if len(present) == 0 || present[0] != stored {
			added = append(added, stored)
		}
		if len(present) > 0 && present[0].offset == stored.offset {
			present = present[1:]
		}
	}
	return added, append(obsolete, present...)
}

// restoreSegment writes the chunks of part that differ from the present content.
func (o *object) restoreSegment(tree *filetree.Tree, part restoredSegment, scratch *buffer) (err error) {
	var present []extent
	if part.previous != nil {
		present = selectExtents(part.previous.extents, part.start, part.end)
	}
	added, obsolete := compareExtents(present, selectExtents(part.file.extents, part.start, part.end))
	mustResize := part.start == 0 && (part.previous == nil || part.previous.size != part.file.size)
	if len(added)+len(obsolete) == 0 && !mustResize {
		return nil
	}
	file, err := openEntry(tree, part.file, unix.O_WRONLY|unix.O_CREAT)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if mustResize {
		err = file.Truncate(part.file.size)
	}
	for _, stored := range obsolete {
		if start := max(stored.offset, part.start); err == nil { // The rest of the extent belongs to another worker.
			err = punchHole(file, start, int(min(stored.getEnd(), part.end)-start))
		}
	}
	for err == nil && len(added) > 0 {
		offset := added[0].offset
		added, err = o.readBlock(added, scratch)
		if err == nil {
			err = writeBlock(file, scratch.data, offset)
		}
	}
	return err
}

// readBlock sets destination to the verified content of the first extents, as far as they
// are adjacent and worth writing in one call. It returns the others.
func (o *object) readBlock(extents []extent, destination *buffer) (_ []extent, err error) {
	data := destination.data[:0]
	for start := extents[0].offset; len(extents) > 0 && len(data) < blockBytes && extents[0].offset == start+int64(len(data)); extents = extents[1:] {
		if data, err = o.appendChunkOfSize(data, extents[0].chunk); err != nil {
			return nil, err
		}
	}
	destination.data = data
	return extents, nil
}

// writeBlock leaves each page of zeros as a hole, so that a restored file takes no
// more space than the original.
func writeBlock(file *os.File, data []byte, offset int64) (err error) {
	for err == nil && len(data) > 0 {
		size, isHole := measureRun(data)
		if isHole {
			err = punchHole(file, offset, size)
		} else {
			_, err = file.WriteAt(data[:size], offset)
		}
		data, offset = data[size:], offset+int64(size)
	}
	return err
}

func punchHole(file *os.File, offset int64, size int) error {
	const mode = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE
	return os.NewSyscallError("fallocate", unix.Fallocate(int(file.Fd()), mode, offset, int64(size)))
}
