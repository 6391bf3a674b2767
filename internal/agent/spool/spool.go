// Package spool holds the files that a payload has given to a cell, until the ledger has them as artifacts.
//
// The spool is the directory cells/CELL/ingest in an agent's data directory. An entry is a directory in it, with the files
// content and request.json. It gets its name only once both are durable, so neither the payload nor the agent
// needs the other to be running. The agent removes an entry when its artifact is complete, and at no other time.
package spool

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/durable"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
)

const (
	formatVersion   = 1
	contentFileName = "content"
	requestFileName = "request.json"
	refusalFileName = "refusal"
	// partialPrefix begins the name of a directory that is not, or no longer, an entry.
	partialPrefix = "."
	maxPartialAge = 7 * 24 * time.Hour
)

// IngestIDHeader is the request header that all calls for one Add share, so that its artifact is completed at most once.
const IngestIDHeader = "umbra-ingest-id"

// Request describes the artifact that an entry becomes.
type Request struct {
	// Token is the tenant's, or an operator's. The agent creates the artifact with it, and has no such right of its own.
	Token        string            `json:"token"`
	Tenant       string            `json:"tenant"`
	Name         string            `json:"name"`
	IsDirectory  bool              `json:"is_directory,omitempty"`
	PlatformOnly bool              `json:"platform_only,omitempty"`
	Labels       map[string]string `json:"labels,omitempty"`
	// Add sets the remaining fields.
	Version   int    `json:"version"`
	SizeBytes int64  `json:"size_bytes"`
	SHA256    string `json:"sha256"`
	// IngestID is the value of IngestIDHeader. It is empty in an entry of an earlier release.
	IngestID string `json:"ingest_id,omitempty"`
}

// Entry is the path of an entry's directory.
type Entry string

func getDirectory(dataDirectory, cell string) string {
	return filepath.Join(dataDirectory, "cells", cell, "ingest")
}

// Create makes the spool of cell, if it has none. It deletes what an Add that was killed long ago has left.
func Create(dataDirectory, cell string) error {
	directory := getDirectory(dataDirectory, cell)
	children, _ := os.ReadDir(directory) // A new spool has none.
	for _, child := range children {
		if info, err := child.Info(); err == nil && strings.HasPrefix(child.Name(), partialPrefix) && time.Since(info.ModTime()) > maxPartialAge {
			if err := os.RemoveAll(filepath.Join(directory, child.Name())); err != nil {
				return err
			}
		}
	}
	return durable.CreateDirectory(directory)
}

// ListCells returns the cells that have a spool in dataDirectory, in order of name.
func ListCells(dataDirectory string) (cells []string, err error) {
	children, err := os.ReadDir(filepath.Join(dataDirectory, "cells"))
	for _, child := range children {
		if _, err := os.Stat(getDirectory(dataDirectory, child.Name())); err == nil {
			cells = append(cells, child.Name())
		}
	}
	return cells, err
}

// Add copies content into the spool of cell, and returns once it is durable. If the spool has the same name and content already, that entry gets the new request and the new copy, since its own may be damaged.
func Add(dataDirectory, cell string, request *Request, content io.Reader) (Entry, error) {
	directory := getDirectory(dataDirectory, cell)
	partial, err := os.MkdirTemp(directory, partialPrefix)
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(partial)
	if err := writeContent(filepath.Join(partial, contentFileName), request, content); err != nil {
		return "", err
	}
	request.IngestID = rand.Text()
	encoded, _ := json.Marshal(request) // It has no type that could fail.
	if err := durable.WriteFile(filepath.Join(partial, requestFileName), encoded, 0o600); err != nil {
		return "", err
	}
	key := sha256.Sum256(fmt.Appendf(nil, "%q %q %s", request.Tenant, request.Name, request.SHA256))
	path := filepath.Join(directory, hex.EncodeToString(key[:16]))
	lock, err := lockDirectory(directory)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err = os.Rename(partial, path); errors.Is(err, os.ErrExist) {
		err = errors.Join(os.Rename(filepath.Join(partial, contentFileName), filepath.Join(path, contentFileName)),
			os.Rename(filepath.Join(partial, requestFileName), filepath.Join(path, requestFileName)), os.RemoveAll(filepath.Join(path, refusalFileName)), durable.SyncDirectory(path))
	}
	return Entry(path), errors.Join(err, durable.SyncDirectory(directory))
}

// lockDirectory excludes other changes of a spool's entries until the result is closed.
func lockDirectory(directory string) (io.Closer, error) {
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", directory, err), file.Close())
	}
	return file, nil
}

func writeContent(path string, request *Request, content io.Reader) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	hasher := sha256.New()
	request.SizeBytes, err = io.Copy(io.MultiWriter(file, hasher), content)
	request.Version, request.SHA256 = formatVersion, hex.EncodeToString(hasher.Sum(nil))
	return errors.Join(err, file.Sync(), file.Close())
}

// ListEntries returns the entries in the spool of cell.
func ListEntries(dataDirectory, cell string) (entries []Entry, err error) {
	directory := getDirectory(dataDirectory, cell)
	children, err := os.ReadDir(directory)
	for _, child := range children {
		if !strings.HasPrefix(child.Name(), partialPrefix) {
			entries = append(entries, Entry(filepath.Join(directory, child.Name())))
		}
	}
	return entries, err
}

// GetContentPath returns the path of the entry's file, which must not be modified.
func (e Entry) GetContentPath() string { return filepath.Join(string(e), contentFileName) }

// ReadRequest returns the entry's request.
func (e Entry) ReadRequest() (*Request, error) {
	encoded, err := os.ReadFile(filepath.Join(string(e), requestFileName))
	if err != nil {
		return nil, err
	}
	request := &Request{}
	if err := json.Unmarshal(encoded, request); err != nil {
		return nil, err
	}
	if request.Version != formatVersion {
		return nil, fmt.Errorf("%s has format version %d, expected %d", e, request.Version, formatVersion)
	}
	return request, nil
}

// RecordRefusal notes why the cluster has refused the entry. The entry stays.
func (e Entry) RecordRefusal(refusal error) error {
	return durable.WriteFile(filepath.Join(string(e), refusalFileName), []byte(refusal.Error()), 0o600)
}

// WasRefusedSince reports whether RecordRefusal was called after since, and Add has not been since.
func (e Entry) WasRefusedSince(since time.Time) bool {
	info, err := os.Stat(filepath.Join(string(e), refusalFileName))
	return err == nil && info.ModTime().After(since)
}

// Wait returns once the entry's artifact is complete, or with an error once the cluster has refused it.
func (e Entry) Wait(ctx context.Context) error {
	const pollInterval = 50 * time.Millisecond
	for ; ctx.Err() == nil; wait.Sleep(ctx, pollInterval) {
		if _, err := os.Stat(string(e)); errors.Is(err, os.ErrNotExist) {
			return nil
		}
		if refusal, err := os.ReadFile(filepath.Join(string(e), refusalFileName)); err == nil {
			return fmt.Errorf("the cluster refused the file, which stays at %s: %s", e.GetContentPath(), refusal)
		}
	}
	return ctx.Err()
}

// Remove deletes the entry, unless an Add has replaced its request with ingestID by a later one.
func (e Entry) Remove(ingestID string) error {
	lock, err := lockDirectory(filepath.Dir(string(e)))
	if err != nil {
		return err
	}
	defer lock.Close()
	if request, err := e.ReadRequest(); err != nil || request.IngestID != ingestID {
		return err
	}
	removed := filepath.Join(filepath.Dir(string(e)), partialPrefix+filepath.Base(string(e)))
	return errors.Join(os.RemoveAll(removed), os.Rename(string(e), removed), os.RemoveAll(removed))
}
