// Package joblog defines how a job's stdout and stderr are stored: as bounded
// sequences of append-only files, which checkpoints carry from cell to cell.
//
// Each instance starts its own sequence at offset 0. A position is therefore an
// epoch and an offset, and stays valid when a job resumes from an earlier point.
package joblog

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"syscall"
)

// The names of the streams.
const (
	Stdout = "stdout"
	Stderr = "stderr"
)

const (
	// MaxStreamBytes is how much of each stream is kept. The oldest segment is
	// dropped to stay within it.
	MaxStreamBytes  = 8 << 20
	maxSegmentBytes = 1 << 20
	maxSegmentCount = 256
)

// Position identifies one byte of a stream.
type Position struct {
	Epoch  uint64
	Offset int64
}

// Compare returns -1, 0 or +1 as p is before, at or after other.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Epoch, other.Epoch), cmp.Compare(p.Offset, other.Offset))
}

// Segment is one file of a stream.
type Segment struct {
	Stream string
	Start  Position
	Size   int64
}

// FileName returns the segment's name in the log directory.
func (s Segment) FileName() string {
	return fmt.Sprintf("%s.%d.%d", s.Stream, s.Start.Epoch, s.Start.Offset)
}

// End returns the position after the segment's last byte.
func (s Segment) End() Position { return Position{s.Start.Epoch, s.Start.Offset + s.Size} }

// SelectSegments returns the segments of stream, oldest first, given the size of
// each file of a log directory.
func SelectSegments(stream string, fileSizes map[string]int64) []Segment {
	var segments []Segment
	for name, size := range fileSizes {
		segment := Segment{Stream: stream, Size: size}
		if _, err := fmt.Sscanf(name, stream+".%d.%d", &segment.Start.Epoch, &segment.Start.Offset); err == nil {
			segments = append(segments, segment)
		}
	}
	slices.SortFunc(segments, func(a, b Segment) int { return a.Start.Compare(b.Start) })
	return segments
}

// HasEpoch reports whether the instance with epoch has opened the log directory.
// Until then the directory may be half restored, and must not be read.
func HasEpoch(fileSizes map[string]int64, epoch uint64) bool {
	return containsEpoch(SelectSegments(Stdout, fileSizes), epoch)
}

func containsEpoch(segments []Segment, epoch uint64) bool {
	return slices.ContainsFunc(segments, func(segment Segment) bool { return segment.Start.Epoch == epoch })
}

func getCrashMarkerName(epoch uint64) string { return fmt.Sprint("crashed.", epoch) }

// MarkCrash records that the last instance of directory has ended together with its agent. Its
// last lines may have been in a pipe, or in a page cache that has lost power.
func MarkCrash(directory string) error {
	segments, err := listSegments(directory, Stdout)
	if len(segments) == 0 {
		return err
	}
	return os.WriteFile(filepath.Join(directory, getCrashMarkerName(segments[len(segments)-1].Start.Epoch)), nil, 0o600)
}

// HasCrashed reports whether MarkCrash was called for the instance with epoch.
func HasCrashed(fileSizes map[string]int64, epoch uint64) bool {
	_, exists := fileSizes[getCrashMarkerName(epoch)]
	return exists
}

func getRestoredMarkerName(epoch uint64) string { return fmt.Sprint("restored.", epoch) }

// MarkRestored precedes the merge of directory into keptDirectory. It marks each instance before
// the last of which keptDirectory has no files, since directory has only their saved prefix.
func MarkRestored(directory, keptDirectory string) error {
	kept, err := listSegments(keptDirectory, Stdout)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	segments, err := listSegments(directory, Stdout)
	for _, segment := range segments {
		if epoch := segment.Start.Epoch; epoch != segments[len(segments)-1].Start.Epoch && !containsEpoch(kept, epoch) {
			err = errors.Join(err, os.WriteFile(filepath.Join(directory, getRestoredMarkerName(epoch)), nil, 0o600))
		}
	}
	return err
}

// IsRestored reports whether MarkRestored has marked the instance with epoch.
func IsRestored(fileSizes map[string]int64, epoch uint64) bool {
	_, exists := fileSizes[getRestoredMarkerName(epoch)]
	return exists
}

func listSegments(directory, stream string) ([]Segment, error) {
	entries, err := os.ReadDir(directory)
	fileSizes := map[string]int64{}
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil {
			return nil, err
		}
		fileSizes[entry.Name()] = info.Size()
	}
	return SelectSegments(stream, fileSizes), err
}

// Writer appends to one stream. It is not safe for concurrent use.
type Writer struct {
	directory string
	stream    string
	position  Position
	segments  []Segment
	// checksums holds the CRC-32 that each of segments should have, by its start.
	checksums map[Position]uint32
	file      *os.File // of the last segment; nil if the next write starts one
}

// NewWriter continues stream in directory under a new epoch, with an empty segment.
// After a failed start of the same instance, it continues after what that wrote.
func NewWriter(directory, stream string, epoch uint64) (*Writer, error) {
	segments, err := listSegments(directory, stream)
	if err != nil {
		return nil, err
	}
	w := &Writer{directory: directory, stream: stream, position: Position{Epoch: epoch}, segments: segments, checksums: map[Position]uint32{}}
	for _, segment := range segments {
		content, err := os.ReadFile(filepath.Join(directory, segment.FileName()))
		if err != nil {
			return nil, err
		}
		w.checksums[segment.Start] = crc32.ChecksumIEEE(content)
	}
	if count := len(w.segments); count > 0 && w.segments[count-1].Start.Epoch == epoch {
		w.position = w.segments[count-1].End()
	}
	return w, w.startSegment()
}

// Write appends data. After an error the stream has a gap, and continues with
// the next write.
func (w *Writer) Write(data []byte) (int, error) {
	endOffset := w.position.Offset + int64(len(data))
	for remaining := data; len(remaining) > 0; {
		count, err := w.appendToSegment(remaining)
		if err != nil {
			w.position.Offset = endOffset
			return len(data) - len(remaining), errors.Join(err, w.Close(), w.MarkGap())
		}
		remaining = remaining[count:]
	}
	return len(data), nil
}

// MarkGap ends the stream with an empty segment if its last bytes could not be stored, so that a reader learns of them.
func (w *Writer) MarkGap() error {
	if count := len(w.segments); count > 0 && w.segments[count-1].End() == w.position {
		return nil
	}
	return errors.Join(w.startSegment(), w.Close())
}

// RepairSegments replaces each segment that the disk has damaged with its saved
// prefix, which readSaved returns for a file name. The rest becomes a gap.
func (w *Writer) RepairSegments(readSaved func(fileName string) []byte) error {
	for index, segment := range w.segments {
		path := filepath.Join(w.directory, segment.FileName())
		content, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, os.ErrNotExist) && !errors.Is(err, syscall.EIO) {
			return err
		}
		if err == nil && int64(len(content)) == segment.Size && crc32.ChecksumIEEE(content) == w.checksums[segment.Start] {
			continue
		}
		saved := readSaved(segment.FileName())
		if err := errors.Join(w.Close(), os.RemoveAll(path), os.WriteFile(path, saved, 0o600)); err != nil {
			return err
		}
		w.segments[index].Size, w.checksums[segment.Start] = int64(len(saved)), crc32.ChecksumIEEE(saved)
	}
	return nil
}

func (w *Writer) appendToSegment(data []byte) (int, error) {
	if w.file == nil {
		if err := w.startSegment(); err != nil {
			return 0, err
		}
	}
	segment := &w.segments[len(w.segments)-1]
	count, err := w.file.Write(data[:min(int64(len(data)), maxSegmentBytes-segment.Size)])
	segment.Size += int64(count)
	w.checksums[segment.Start] = crc32.Update(w.checksums[segment.Start], crc32.IEEETable, data[:count])
	w.position = segment.End()
	if err == nil && segment.Size == maxSegmentBytes {
		err = w.Close()
	}
	return count, err
}

func (w *Writer) startSegment() error {
	segment := Segment{Stream: w.stream, Start: w.position}
	path := filepath.Join(w.directory, segment.FileName())
	// An empty segment is reused, or else failed writes would displace the segments with data.
	if index := len(w.segments) - 1; index >= 0 && w.segments[index].Size == 0 && w.segments[index].Start.Epoch == w.position.Epoch {
		if err := os.Rename(filepath.Join(w.directory, w.segments[index].FileName()), path); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		delete(w.checksums, w.segments[index].Start)
		w.segments = w.segments[:index]
	}
	if err := w.dropOldSegments(); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	w.file, w.segments = file, append(w.segments, segment)
	return nil
}

// dropOldSegments makes room for one more segment.
func (w *Writer) dropOldSegments() (err error) {
	var keptBytes int64
	for _, segment := range w.segments {
		keptBytes += segment.Size
	}
	for err == nil && keptBytes+maxSegmentBytes > MaxStreamBytes {
		index := slices.IndexFunc(w.segments, func(segment Segment) bool { return segment.Size > 0 })
		keptBytes -= w.segments[index].Size
		err = w.replaceWithGap(index)
	}
	for err == nil && len(w.segments) >= maxSegmentCount {
		if w.segments[1].Start.Offset > 0 { // A reader still learns of a gap.
			err = w.removeSegment(0)
		} else {
			err = w.replaceWithGap(1)
		}
	}
	return err
}

// replaceWithGap removes a segment. If it is the last of an instance that wrote anything, an empty one marks its end.
func (w *Writer) replaceWithGap(index int) error {
	marker := Segment{Stream: w.stream, Start: w.segments[index].End()}
	if isLast := index+1 == len(w.segments) || w.segments[index+1].Start.Epoch != marker.Start.Epoch; isLast && marker.Start.Offset > 0 {
		if err := os.WriteFile(filepath.Join(w.directory, marker.FileName()), nil, 0o600); err != nil {
			return err
		}
		w.segments = slices.Insert(w.segments, index+1, marker)
	}
	return w.removeSegment(index)
}

func (w *Writer) removeSegment(index int) error {
	if err := os.RemoveAll(filepath.Join(w.directory, w.segments[index].FileName())); err != nil {
		return err
	}
	delete(w.checksums, w.segments[index].Start)
	w.segments = slices.Delete(w.segments, index, index+1)
	return nil
}

// Close closes the current segment.
func (w *Writer) Close() error {
	if w.file == nil {
		return nil
	}
	defer func() { w.file = nil }()
	return w.file.Close()
}
