package pagestore

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"

	"github.com/kobalt-orbital/umbra/internal/base/cpulimit"
)

// Assemble makes pages hold the image. It writes only the blocks that differ, so
// it is quickest on a file that holds an earlier image, which it assumes nothing about.
func (s *Store) Assemble(pages *os.File) error {
	index, err := os.ReadFile(filepath.Join(s.directory, indexFileName))
	if err != nil {
		return err
	}
	runs, err := parseIndex(index)
	if err != nil {
		return err
	}
	blocks, imageBytes := splitIntoBlocks(runs)
	if err := pages.Truncate(imageBytes); err != nil {
		return err
	}
	return forEachParallel(len(blocks), func(index int, buffer []byte) error {
		cpulimit.Process.Wait(blockBytes)
		data, err := s.readRuns(blocks[index], buffer[:0])
		if err != nil {
			return err
		}
		offset, present := int64(index)*blockBytes, buffer[blockBytes:][:len(data)]
		if _, err := pages.ReadAt(present, offset); err != nil || bytes.Equal(present, data) {
			return err
		}
		_, err = pages.WriteAt(data, offset)
		return err
	})
}

// splitIntoBlocks returns the runs of each block of an image, and its size.
func splitIntoBlocks(runs []run) (blocks [][]run, imageBytes int64) {
	for _, r := range runs {
		for r.pageCount > 0 {
			if imageBytes%blockBytes == 0 {
				blocks = append(blocks, nil)
			}
			count := min(r.pageCount, uint64(blockBytes-imageBytes%blockBytes)/pageBytes)
			blocks[len(blocks)-1] = append(blocks[len(blocks)-1], run{r.start, count})
			r = run{r.start + location(count), r.pageCount - count}
			imageBytes += int64(count) * pageBytes
		}
	}
	return blocks, imageBytes
}

// readRuns appends the pages of runs to data, which has the capacity.
func (s *Store) readRuns(runs []run, data []byte) (_ []byte, err error) {
	files := map[uint64]*os.File{}
	for _, r := range runs {
		segment, pages := r.start.getSegment(), data[len(data):][:r.pageCount*pageBytes]
		data = data[:len(data)+len(pages)]
		if segment == 0 {
			clear(pages)
			continue
		}
		if files[segment] == nil {
			files[segment], err = os.Open(getSegmentPath(s.directory, segment))
			if err != nil {
				return nil, fmt.Errorf("read segment %d: %w", segment, err)
			}
			defer files[segment].Close()
		}
		if _, err := files[segment].ReadAt(pages, r.start.getOffset()); err != nil {
			return nil, fmt.Errorf("read segment %d: %w", segment, err)
		}
		s.decryptPages(pages, r.start)
	}
	return data, nil
}
