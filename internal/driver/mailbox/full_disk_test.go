package mailbox

import (
	"bytes"
	"syscall"
	"testing"
	"testing/synctest"
)

// scarceDisk takes one byte of each write.
type scarceDisk struct{ content bytes.Buffer }

func (d *scarceDisk) Write(data []byte) (int, error) {
	d.content.WriteByte(data[0])
	if len(data) > 1 {
		return 1, syscall.ENOSPC
	}
	return 1, nil
}

func TestWriteOfAnOutputContinuesOnceTheDiskHasSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var disk scarceDisk
		byteCount, err := retryingWriter{&disk, retryWhileFull}.Write([]byte("frame"))
		if byteCount != 5 || err != nil || disk.content.String() != "frame" {
			t.Errorf("byteCount = %d, error = %v, content = %q, expected the whole write", byteCount, err, &disk.content)
		}
	})
}
