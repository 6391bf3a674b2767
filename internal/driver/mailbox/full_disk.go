package mailbox

import (
	"errors"
	"io"
	"syscall"
	"time"
)

const spaceRetryInterval = 100 * time.Millisecond

// retryWhileFull repeats operation until the disk has space for it.
func retryWhileFull(operation func() error) error {
	for {
		if err := operation(); !errors.Is(err, syscall.ENOSPC) {
			return err
		}
		time.Sleep(spaceRetryInterval)
	}
}

// retryingWriter continues a write that has failed, as often as retry repeats it.
type retryingWriter struct {
	destination io.Writer
	retry       func(operation func() error) error
}

func (w retryingWriter) Write(data []byte) (byteCount int, err error) {
	err = w.retry(func() error {
		writtenBytes, err := w.destination.Write(data[byteCount:])
		byteCount += writtenBytes
		return err
	})
	return byteCount, err
}
