package history

import (
	"bufio"
	"encoding/gob"
	"errors"
	"io"
	"os"
	"runtime"
	"sync"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/errgroup"
)

const (
	// maxLoadedPartitions bounds the partitions that are in memory at once.
	maxLoadedPartitions = 8
	// partitionBlockBytes are compressed together. Every partition buffers one block.
	partitionBlockBytes = 16 << 10
)

// partitionSet groups items by key through temporary files, so that only a few
// partitions are ever in memory. add is safe for concurrent use.
type partitionSet[Item any] struct{ partitions []*partition }

type partition struct {
	mutex   sync.Mutex
	file    *os.File
	buffer  *s2.Writer
	encoder *gob.Encoder
	err     error
}

// create prefers directory to the system's temporary one, which may be in memory.
func (s *partitionSet[Item]) create(directory string, partitionCount int) error {
	for range partitionCount {
		file, err := os.CreateTemp(directory, "umbra-history-")
		if err != nil {
			file, err = os.CreateTemp("", "umbra-history-")
		}
		if err != nil {
			return err
		}
		buffer := s2.NewWriter(file, s2.WriterBlockSize(partitionBlockBytes), s2.WriterConcurrency(1))
		s.partitions = append(s.partitions, &partition{file: file, buffer: buffer, encoder: gob.NewEncoder(buffer)})
		if err := os.Remove(file.Name()); err != nil {
			return err
		}
	}
	return nil
}

func (s *partitionSet[Item]) close() {
	for _, partition := range s.partitions {
		partition.file.Close()
	}
}

// add stores item in the partition that hash selects. visitPartitions reports a failed write.
func (s *partitionSet[Item]) add(hash uint64, item *Item) {
	partition := s.partitions[hash%uint64(len(s.partitions))]
	partition.mutex.Lock()
	defer partition.mutex.Unlock()
	if partition.err == nil {
		partition.err = partition.encoder.Encode(item)
	}
}

// visitPartitions calls visit concurrently with the items of each partition, in the order in which they were added.
func (s *partitionSet[Item]) visitPartitions(visit func([]*Item)) error {
	var group errgroup.Group
	group.SetLimit(min(runtime.GOMAXPROCS(0), maxLoadedPartitions))
	for _, partition := range s.partitions {
		group.Go(func() error {
			items, err := loadPartition[Item](partition)
			if err == nil {
				visit(items)
			}
			return err
		})
	}
	return group.Wait()
}

func loadPartition[Item any](partition *partition) ([]*Item, error) {
	if err := errors.Join(partition.err, partition.buffer.Flush()); err != nil {
		return nil, err
	}
	if _, err := partition.file.Seek(0, io.SeekStart); err != nil {
		return nil, err
	}
	decoder := gob.NewDecoder(s2.NewReader(bufio.NewReaderSize(partition.file, 1<<20), s2.ReaderMaxBlockSize(partitionBlockBytes)))
	var items []*Item
	for {
		item := new(Item)
		if err := decoder.Decode(item); errors.Is(err, io.EOF) {
			return items, nil
		} else if err != nil {
			return nil, err
		}
		items = append(items, item)
	}
}

// groupItems returns the items grouped by key, with the groups in order of first appearance.
func groupItems[Item any, Key comparable](items []*Item, getKey func(*Item) Key) [][]*Item {
	var groups [][]*Item
	indexes := map[Key]int{}
	for _, item := range items {
		index, found := indexes[getKey(item)]
		if !found {
			index = len(groups)
			indexes[getKey(item)] = index
			groups = append(groups, nil)
		}
		groups[index] = append(groups[index], item)
	}
	return groups
}
