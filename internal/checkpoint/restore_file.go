package checkpoint

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/filetree"
)

// restoredSegment is up to segmentSize bytes of a file. The one at start 0 also creates and resizes the file.
type restoredSegment struct {
	file *entry
	// previous describes the file's present content, and is nil for a new file.
	previous *entry
	start    int64
}

// appendRestoredSegments appends the first segment of file, and each in which it has or had data.
func appendRestoredSegments(segments []restoredSegment, file, previous *entry) []restoredSegment {
	for start := int64(0); start == 0 || start < file.size; {
		segments = append(segments, restoredSegment{file, previous, start})
		start = min(findNextSegment(file, start), findNextSegment(previous, start))
	}
	return segments
}

// findNextSegment returns the start of the first segment with data after the one at start, or MaxTreeBytes.
func findNextSegment(file *entry, start int64) int64 {
	if file != nil {
		if index := countExtentsBefore(file.extents, start+segmentSize); index < len(file.extents) {
			return file.extents[index].offset / segmentSize * segmentSize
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
		present = selectSegment(part.previous.extents, part.start)
	}
	added, obsolete := compareExtents(present, selectSegment(part.file.extents, part.start))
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
		if err == nil {
			err = punchHole(file, stored.offset, stored.size)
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
