package sandbox

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// ListRemovedFiles returns a path for each file of the state directory that a paused job under the engine uses and that
// has no link, by its inode. It fails if a copy of those would take the job beyond Spec.StorageBytes.
func (s *Sandbox) ListRemovedFiles() (map[uint64]string, error) {
	directory := s.locateKernelDescriptors()
	descriptors, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	var sum storageSum
	var largestBytes int64
	var largestPath string
	links := map[uint64]string{}
	for _, descriptor := range descriptors {
		var status unix.Stat_t
		link := directory + descriptor.Name()
		err := unix.Stat(link, &status)
		// The engine closes the sockets of its calls meanwhile.
		if errors.Is(err, unix.ENOENT) || err == nil && (status.Mode&unix.S_IFMT != unix.S_IFREG || status.Nlink > 0 || links[status.Ino] != "") {
			continue
		}
		path := resolveEnginePath(link) // It is empty if it exceeds PATH_MAX. A restore ignores a needless copy.
		if path != "" && !strings.HasPrefix(path, WorkingDirectory+"/") {
			continue
		}
		if err != nil {
			return nil, os.NewSyscallError("stat", err)
		}
		links[status.Ino] = link
		for range 2 {
			sum.addFile(status.Ino, status.Size, status.Blocks*sectorBytes, int64(status.Blksize)) //nolint:unconvert // It has 32 bits on arm64.
		}
		if status.Blocks*sectorBytes > largestBytes {
			largestBytes, largestPath = status.Blocks*sectorBytes, path
		}
	}
	if largestBytes == 0 {
		return links, nil
	}
	if sum.addTree(s.spec.StateDirectory, nil); sum.getTotal() > s.spec.StorageBytes {
		return nil, fmt.Errorf("with a copy of the removed files that the job uses, such as %.200s, it has %d bytes, more than its state_bytes=%d",
			strconv.Quote(largestPath), sum.getTotal(), s.spec.StorageBytes)
	}
	return links, nil
}
