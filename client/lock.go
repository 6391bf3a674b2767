package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"google.golang.org/grpc/status"
)

const lockPollInterval = 20 * time.Millisecond

// lockDownload waits until no other download of the content that identity
// stands for is writing below root, in this process or another. The lock file
// exists only until unlock, or until the next download if the process dies.
func lockDownload(ctx context.Context, root *os.Root, identity ...any) (unlock func(), err error) {
	name := formatPartialName(identity...) + ".lock"
	for {
		file, err := root.OpenFile(name, os.O_RDWR|os.O_CREATE, 0o666)
		if err != nil {
			return nil, err
		}
		isOwner, err := tryLockFile(file)
		if isOwner {
			// The previous owner may have removed the file after it was opened here.
			isOwner, err = hasName(root, file, name)
		}
		if isOwner {
			return func() { _ = errors.Join(root.Remove(name), file.Close()) }, nil // A leftover lock file is harmless.
		}
		if err := errors.Join(err, file.Close()); err != nil {
			return nil, fmt.Errorf("lock %s: %w", file.Name(), err)
		}
		select {
		case <-time.After(lockPollInterval):
		case <-ctx.Done():
			return nil, status.FromContextError(ctx.Err()).Err()
		}
	}
}

func hasName(root *os.Root, file *os.File, name string) (bool, error) {
	opened, err := file.Stat()
	if err != nil {
		return false, err
	}
	named, err := root.Stat(name)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil && os.SameFile(opened, named), err
}
