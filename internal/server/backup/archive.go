package backup

import (
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/kobalt-orbital/umbra/internal/server/backup/backuppb"
)

// An archive is a directory of numbered generations. A generation is one history without a gap: the backup
// file N.backup, called its base, and the segments from N.segment on. Segment N begins before base N was taken.
// A new generation begins when a shard's feed cannot continue the last one.
const (
	generationExtension = ".generation"
	baseExtension       = ".backup"
	segmentExtension    = ".segment"
)

func joinNumberedPath(directory string, number int, extension string) string {
	return filepath.Join(directory, fmt.Sprintf("%08d%s", number, extension))
}

// listNumbers returns the numbers of the entries of directory with extension, in ascending order.
func listNumbers(directory, extension string) (numbers []int, _ error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		name, hasExtension := strings.CutSuffix(entry.Name(), extension)
		if number, err := strconv.Atoi(name); hasExtension && err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// findLastNumber returns the last result of listNumbers, or 0.
func findLastNumber(directory, extension string) (int, error) {
	numbers, err := listNumbers(directory, extension)
	return slices.Max(append(numbers, 0)), err
}

// openArchive opens the newest generation that has a base. path is an archive or one generation.
func openArchive(path string) (*File, error) {
	numbers, err := listNumbers(path, generationExtension)
	if err != nil {
		return nil, err
	}
	candidates := []string{path}
	for _, number := range numbers {
		candidates = append(candidates, joinNumberedPath(path, number, generationExtension))
	}
	for _, generationPath := range slices.Backward(candidates) {
		if baseNumber, err := findLastNumber(generationPath, baseExtension); err != nil {
			return nil, err
		} else if baseNumber > 0 {
			return openGeneration(generationPath, baseNumber)
		}
	}
	return nil, fmt.Errorf("directory %s is no archive, or its first backup was not completed", path)
}

func openGeneration(path string, baseNumber int) (*File, error) {
	lastNumber, err := findLastNumber(path, segmentExtension)
	if err != nil {
		return nil, err
	}
	lastNumber = max(lastNumber, baseNumber)
	end, err := readEnd(joinNumberedPath(path, lastNumber, segmentExtension))
	if err != nil {
		return nil, err
	}
	file, err := openFile(joinNumberedPath(path, baseNumber, baseExtension))
	if err != nil {
		return nil, err
	}
	if end.Directory.GetRevision() > file.Manifest.Directory.Revision {
		file.Manifest.Directory = end.Directory
	}
	for number := baseNumber; number <= lastNumber; number++ {
		file.segmentPaths = append(file.segmentPaths, joinNumberedPath(path, number, segmentExtension))
	}
	return file, nil
}

// verifyChecksums reads every entry of the base and every segment of the generation at path.
func verifyChecksums(path string) error {
	file, err := openArchive(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for shardID := range file.Manifest.ShardCount {
		snapshot, err := file.OpenSnapshot(shardID)
		if err == nil {
			_, err = io.Copy(io.Discard, snapshot)
			snapshot.Close()
		}
		if err != nil {
			return fmt.Errorf("the base of %s: shard %d: %w", path, shardID, err)
		}
	}
	for _, segmentPath := range file.segmentPaths {
		if _, err := readEnd(segmentPath); err != nil {
			return err
		}
	}
	return nil
}

// readEnd returns the first record of the segment that would follow the one at path.
func readEnd(path string) (*backuppb.SegmentRecord, error) {
	end := &backuppb.SegmentRecord{}
	for record, err := range readSegment(path) {
		if err != nil {
			return nil, err
		}
		advanceEnd(end, record)
	}
	return end, nil
}

// advanceEnd gives end, whose Shards is indexed by shard, the directory and the sequences that hold after record.
func advanceEnd(end, record *backuppb.SegmentRecord) {
	if record.Directory.GetRevision() > end.Directory.GetRevision() {
		end.Directory = record.Directory
	}
	for _, changes := range record.Shards {
		for len(end.Shards) <= int(changes.Shard) {
			end.Shards = append(end.Shards, &backuppb.ShardChanges{Shard: uint32(len(end.Shards))})
		}
		end.Shards[changes.Shard].Sequence, end.Shards[changes.Shard].LedgerId = changes.Sequence, changes.LedgerId
	}
}

// readBatches yields the log entries of a shard from the segments of an archive.
func (f *File) readBatches(shardID uint32) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for _, path := range f.segmentPaths {
			for record, err := range readSegment(path) {
				if err != nil {
					yield(nil, err)
					return
				}
				for _, changes := range record.Shards {
					for _, batch := range changes.Batches {
						if changes.Shard == shardID && !yield(batch, nil) {
							return
						}
					}
				}
			}
		}
	}
}
