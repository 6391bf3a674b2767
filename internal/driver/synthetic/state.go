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

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-orbital/umbra/internal/driver"
)

const (
	extentCount = 64
	bufferBytes = 256 << 10
	// A state gets one worker for each bytesPerWorker, up to the number of CPUs.
	bytesPerWorker = 64 << 20
)

// stateFile is a job's state, with a checksum of each extent.
type stateFile struct {
	path          string
	size          int64
	taskID, epoch uint64
	checksums     [extentCount]uint32
}

// writeExtents performs the writes numbered [first, end). Write n fills extent
// n modulo extentCount with an AES-CTR key stream that is unique to it.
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

// visitExtents has fill produce the content of the extents [first, end), modulo
// extentCount, piece by piece, and records their checksums.
func (s *stateFile) visitExtents(ctx context.Context, first, end int64, fill func(number, offset int64, buffer []byte) error) error {
	table := crc32.MakeTable(crc32.Castagnoli)
	workerCount := min(int64(runtime.GOMAXPROCS(0)), 1+s.size/bytesPerWorker)
	group, ctx := errgroup.WithContext(ctx)
	for workerIndex := range workerCount {
		group.Go(func() error {
			buffer := make([]byte, min(bufferBytes, s.size/extentCount+1))
			for number := first + workerIndex; number < end; number += workerCount {
				index, checksum := number%extentCount, uint32(0)
				extentEnd := s.size * (index + 1) / extentCount
				for offset := s.size * index / extentCount; offset < extentEnd; offset += int64(len(buffer)) {
					piece := buffer[:min(int64(len(buffer)), extentEnd-offset)]
					if err := errors.Join(ctx.Err(), fill(number, offset, piece)); err != nil {
						return err
					}
					checksum = crc32.Update(checksum, table, piece)
				}
				s.checksums[index] = checksum
			}
			return nil
		})
	}
	return group.Wait()
}

func (s *stateFile) computeDigest() string {
	var encoded []byte
	for _, checksum := range s.checksums {
		encoded = binary.BigEndian.AppendUint32(encoded, checksum)
	}
	return computeDigest(encoded)
}
