package synthetic

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-orbital/umbra/internal/driver"
)

const (
	extentCount = 64
	bufferBytes = 256 << 10
	// A state gets one worker for each bytesPerWorker, up to the number of CPUs.
	bytesPerWorker = 64 << 20
)

var buffers = sync.Pool{New: func() any { return new([bufferBytes]byte) }}

// stateFile is a job's state, with a checksum of each extent.
type stateFile struct {
	path          string
	size          int64
	taskID, epoch uint64
	checksums     [extentCount]uint32
}

// writeExtents performs the writes numbered [first, end). Write n fills extent
// n modulo extentCount with a part of an AES-CTR key stream that no other write has.
func (s *stateFile) writeExtents(ctx context.Context, first, end int64) error {
	if first >= end {
		return nil
	}
	block, err := aes.NewCipher(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, s.taskID), s.epoch))
	if err != nil {
		return err
	}
	file, err := os.OpenFile(s.path, os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	err = s.visitExtents(ctx, first, end, func(number, offset int64, buffer []byte) error {
		counter := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(number)), uint64(offset))
		clear(buffer)
		cipher.NewCTR(block, counter).XORKeyStream(buffer, buffer)
		_, err := file.WriteAt(buffer, offset)
		return err
	})
	return errors.Join(err, file.Close())
}

// readChecksums computes the checksums of a restored file.
func (s *stateFile) readChecksums(ctx context.Context) error {
	file, err := os.Open(s.path)
	if err != nil {
		return err
	}
	defer file.Close()
	status, err := file.Stat()
	if err != nil {
		return err
	}
	if status.Size() != s.size {
		return fmt.Errorf("%w: restored state has %d bytes, expected %d", driver.ErrJobFailed, status.Size(), s.size)
	}
	return s.visitExtents(ctx, 0, extentCount, func(_, offset int64, buffer []byte) error {
		_, err := file.ReadAt(buffer, offset)
		return err
	})
}

// visitExtents has fill produce the content of the extents [first, end), modulo extentCount, piece by piece, and
// records their checksums. A piece may span the adjacent extents from number, so that a small state takes one call.
func (s *stateFile) visitExtents(ctx context.Context, first, end int64, fill func(number, offset int64, buffer []byte) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(int(min(int64(runtime.GOMAXPROCS(0)), 1+s.size/bytesPerWorker)))
	for first < end {
		number, count := first, min(end-first, extentCount-first%extentCount, max(1, bufferBytes/(s.size/extentCount+1)))
		first += count
		group.Go(func() error {
			return s.visitRange(number%extentCount, count, func(offset int64, buffer []byte) error {
				return errors.Join(ctx.Err(), fill(number, offset, buffer))
			})
		})
	}
	return group.Wait()
}

// visitRange is visitExtents for count adjacent extents from firstIndex.
func (s *stateFile) visitRange(firstIndex, count int64, fill func(offset int64, buffer []byte) error) error {
	buffer := buffers.Get().(*[bufferBytes]byte)
	defer buffers.Put(buffer)
	table := crc32.MakeTable(crc32.Castagnoli)
	clear(s.checksums[firstIndex:][:count])
	for offset, end := s.getExtentStart(firstIndex), s.getExtentStart(firstIndex+count); offset < end; offset += bufferBytes {
		piece := buffer[:min(bufferBytes, end-offset)]
		if err := fill(offset, piece); err != nil {
			return err
		}
		for index := firstIndex; index < firstIndex+count; index++ {
			part := piece[max(0, s.getExtentStart(index)-offset):min(int64(len(piece)), s.getExtentStart(index+1)-offset)]
			s.checksums[index] = crc32.Update(s.checksums[index], table, part)
		}
	}
	return nil
}

func (s *stateFile) getExtentStart(index int64) int64 { return s.size * index / extentCount }

func (s *stateFile) computeDigest() string {
	var encoded []byte
	for _, checksum := range s.checksums {
		encoded = binary.BigEndian.AppendUint32(encoded, checksum)
	}
	return computeDigest(encoded)
}
