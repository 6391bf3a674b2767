package inputs

import (
	"archive/tar"
	"bytes"
	"errors"
	"syscall"
	"testing"
)

func TestFullDiskIsNoFaultOfAnInput(t *testing.T) {
	archive := bytes.NewReader(buildTar(tar.Header{Name: "file", Size: 1}))
	limit := unpackLimit{1 << 20, func(int64) error { return syscall.ENOSPC }}

	err := markUnusable(t.Context(), extractTar(t.Context(), archive, t.TempDir(), limit))

	if !errors.Is(err, syscall.ENOSPC) || errors.Is(err, ErrUnusable) {
		t.Errorf("error = %v, expected ENOSPC without ErrUnusable", err)
	}
}
