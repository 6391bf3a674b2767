package durable

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
)

// RequireEmpty returns an error if path is a directory with entries.
func RequireEmpty(path string) error {
	entries, err := os.ReadDir(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if len(entries) > 0 {
		return fmt.Errorf("directory %s is not empty", path)
	}
	return nil
}
