package agent

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"

	"github.com/kobalt-orbital/umbra/internal/base/durable"
)

// writeDigestedFile durably replaces the file at path with content, followed by its SHA-256 digest.
func writeDigestedFile(path string, content []byte) error {
	digest := sha256.Sum256(content)
	return durable.WriteFile(path, append(content, digest[:]...), 0o600)
}

// readDigestedFile returns the content that writeDigestedFile has stored at path, or nil if there is no file.
func readDigestedFile(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	length := max(0, len(content)-sha256.Size)
	if digest := sha256.Sum256(content[:length]); !bytes.Equal(digest[:], content[length:]) {
		return nil, fmt.Errorf("%s does not match its checksum", path)
	}
	return content[:length], nil
}
