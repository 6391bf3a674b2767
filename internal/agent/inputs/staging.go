package inputs

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	maxConcurrentFetches = 8
	// unpackedName is the directory of an unpacked archive in its cache entry.
	unpackedName = "files"
)

// Staging is the inputs of one task on one cell. Only GetReceivedBytes may be called concurrently with another method.
type Staging struct {
	cache   *Cache
	network Network
	// mountPoints holds an empty file or directory for each input. It is in the cache, so that a job sees one file system.
	mountPoints *entry
	// entries has an element for each of the spec's inputs, which is nil until that is staged.
	entries []*entry
	// sources has the path in the cache of each staged input.
	sources       []string
	receivedBytes atomic.Int64
}

// NewStaging returns a Staging whose inputs are in cache.
func NewStaging(cache *Cache, network Network) *Staging {
	return &Staging{cache: cache, network: network}
}

// GetReceivedBytes returns the bytes that the cell has fetched for this task.
func (s *Staging) GetReceivedBytes() int64 { return s.receivedBytes.Load() }

// Stage completes the input directory, and sets the fields of job that locate its inputs and its image. It
// continues an earlier call, so it is cheap once that has succeeded.
func (s *Staging) Stage(ctx context.Context, task *ledgerpb.Task, job *driver.Job) (err error) {
	inputs := task.Spec.Inputs
	if s.entries == nil {
		s.entries, s.sources = make([]*entry, len(inputs)), make([]string, len(inputs))
	}
	for first := slices.Index(s.entries, nil); first >= 0; first = slices.Index(s.entries, nil) {
		sources, err := s.network.LocateInputs(ctx, &agentpb.LocateInputsRequest{
			Task: &ledgerpb.TaskKey{Tenant: task.Tenant, RequestId: task.RequestId}, FirstIndex: uint32(first),
		})
		if err != nil {
			return err
		}
		var fetches errgroup.Group
		fetches.SetLimit(maxConcurrentFetches)
		for offset, source := range sources {
			if index := first + offset; s.entries[index] == nil {
				fetches.Go(func() error { return s.stageInput(ctx, task, index, source) })
			}
		}
		if err := fetches.Wait(); err != nil {
			return err
		}
	}
	job.InputSources, job.InputCacheDirectory = map[string]string{}, s.cache.directory
	for index, input := range inputs {
		if !isImage(input) {
			job.InputSources[input.Path] = s.sources[index]
		} else if job.Image, err = readImage(s.entries[index].directory); err != nil {
			return err
		}
	}
	if s.mountPoints == nil {
		if s.mountPoints, err = s.acquireMountPoints(ctx, inputs); err != nil {
			return err
		}
	}
	job.InputDirectory = s.mountPoints.directory
	return nil
}

// acquireMountPoints returns an entry that all tasks with the same paths share.
func (s *Staging) acquireMountPoints(ctx context.Context, inputs []*ledgerpb.Input) (*entry, error) {
	isDirectory := map[string]bool{}
	for _, input := range inputs {
		if !isImage(input) {
			isDirectory[input.Path] = input.Task != "" || input.Form == ledgerpb.InputForm_INPUT_FORM_DIRECTORY
		}
	}
	key := fmt.Sprintf("mount points %x", sha256.Sum256(fmt.Appendf(nil, "%#v", isDirectory)))
	return s.cache.acquire(ctx, key, func(e *entry) error { return createMountPoints(e.directory, isDirectory) })
}

func isImage(input *ledgerpb.Input) bool { return input.Form == ledgerpb.InputForm_INPUT_FORM_IMAGE }

func (s *Staging) stageInput(ctx context.Context, task *ledgerpb.Task, index int, source *agentpb.InputSource) error {
	input := task.Spec.Inputs[index]
	e, contentPath, err := s.acquireInput(ctx, task.Tenant, input, source)
	if err != nil {
		return fmt.Errorf("input %q: %w", cmp.Or(input.Artifact, input.Task), err)
	}
	s.entries[index], s.sources[index] = e, filepath.Join(e.directory, contentPath)
	return nil
}

// acquireInput returns the cache entry that holds the input as a job sees it, and its path there.
func (s *Staging) acquireInput(ctx context.Context, tenant string, input *ledgerpb.Input, source *agentpb.InputSource) (*entry, string, error) {
	key := computeKey(tenant, source)
	acquireContent := func() (*entry, error) {
		return s.cache.acquire(ctx, key, func(e *entry) error {
			if len(source.ResultTree) == 0 {
				root, err := createRoot(filepath.Join(e.directory, source.Path))
				if err != nil {
					return err
				}
				return root.Close()
			}
			return s.fetchContent(ctx, e, key, source)
		})
	}
	if input.Form == ledgerpb.InputForm_INPUT_FORM_AS_STORED {
		e, err := acquireContent()
		return e, source.Path, err
	}
	e, err := s.cache.acquire(ctx, fmt.Sprint(key, input.Form), func(e *entry) error {
		archive, err := acquireContent()
		if err != nil {
			return err
		}
		defer archive.release()
		if err := e.beginUnpacking(tenant, input.SizeBytes); err != nil {
			return err
		}
		archivePath := filepath.Join(archive.directory, source.Path)
		limit := unpackLimit{computeUnpackedLimit(input.SizeBytes), e.chargeBytes}
		if isImage(input) {
			return markUnusable(ctx, unpackImage(ctx, archivePath, e.directory, limit))
		}
		return markUnusable(ctx, unpackArchive(ctx, archivePath, filepath.Join(e.directory, unpackedName), limit))
	})
	return e, unpackedName, err
}

// Release lets the cache evict the task's inputs. The next Stage starts afresh.
func (s *Staging) Release() {
	for _, e := range append(s.entries, s.mountPoints) {
		if e != nil {
			e.release()
		}
	}
	s.entries, s.mountPoints = nil, nil
}
