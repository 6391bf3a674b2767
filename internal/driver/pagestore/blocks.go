package pagestore

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-orbital/umbra/internal/base/checksum"
	"github.com/kobalt-orbital/umbra/internal/base/cpulimit"
)

const (
	// A block is the pages that a goroutine handles at a time.
	blockBytes = 256 * pageBytes
	// blockCount bounds the blocks in progress, and so the goroutines.
	blockCount = 16
)

// block is consecutive pages of an image. keys is valid once hashed has a value.
type block struct {
	data   []byte
	keys   []pageKey
	hashed chan struct{}
}

func appendKeys(keys []pageKey, data []byte) []pageKey {
	for page := range slices.Chunk(data, pageBytes) {
		keys = append(keys, checksum.Compute(page))
	}
	return keys
}

// readPages fills buffer, or the part of it that pages still has.
func readPages(pages io.Reader, buffer []byte) ([]byte, error) {
	cpulimit.Process.Wait(len(buffer))
	count, err := io.ReadFull(pages, buffer)
	if count%pageBytes != 0 {
		return nil, fmt.Errorf("the image ends within a page: %w", err)
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = nil
	}
	return buffer[:count], err
}

// readBlocks reads and hashes pages concurrently with consume, which gets the blocks in order and may overwrite their data.
func readBlocks(pages io.Reader, consume func(*block) error) error {
	free, read := make(chan *block, blockCount), make(chan *block, blockCount)
	for range blockCount {
		free <- &block{data: make([]byte, blockBytes), hashed: make(chan struct{}, 1)}
	}
	var reader errgroup.Group
	reader.Go(func() error {
		defer close(read)
		for b := range free {
			data, err := readPages(pages, b.data)
			if err != nil {
				return err
			}
			b.data = data
			go func() {
				b.keys = appendKeys(b.keys[:0], data)
				b.hashed <- struct{}{}
			}()
			read <- b
			if len(data) < blockBytes {
				break
			}
		}
		return nil
	})
	var err error
	for b := range read {
		<-b.hashed
		err = consume(b)
		if err != nil {
			break
		}
		free <- b
	}
	close(free)
	return cmp.Or(err, reader.Wait())
}

// forEachParallel calls process for each index below count, until a call fails. buffer has room for two blocks.
func forEachParallel(count int, process func(index int, buffer []byte) error) error {
	var workers errgroup.Group
	var nextIndex atomic.Int64
	for range min(count, runtime.NumCPU(), blockCount) {
		workers.Go(func() error {
			buffer := make([]byte, 2*blockBytes)
			for index := int(nextIndex.Add(1) - 1); index < count; index = int(nextIndex.Add(1) - 1) {
				if err := process(index, buffer); err != nil {
					nextIndex.Store(int64(count))
					return err
				}
			}
			return nil
		})
	}
	return workers.Wait()
}
