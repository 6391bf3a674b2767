package inputs

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	maxConcurrentFetches = 8
	// relocationTimeout is how long a staging waits for newer sources than it has. It exceeds three round trips of the slowest link.
	relocationTimeout = 5 * time.Second
	// unpackedName is the directory of an unpacked archive in its cache entry.
	unpackedName = "files"
)

// ErrPending means that every input is staged, except the results of dependencies that have yet to succeed.
var ErrPending = errors.New("an input is the result of an unfinished task")

// Staging is the inputs of one task on one cell. Only GetReceivedBytes may be called concurrently with another method.
type Staging struct {
	// ProducerSources holds, by task id, the results on this cell that replace the sources with IsPending.
	ProducerSources map[uint64]*agentpb.InputSource

	cache   *Cache
	network Network
	// mountPoints holds an empty file or directory for each input. It is in the cache, so that a job sees one file system.
	mountPoints *entry
	// entries has an element for each of the spec's inputs, which is nil until that is staged.
	entries []*entry
	// archives has an element for each of the spec's inputs, which is empty unless that is unpacked.
	archives []measuredArchive
	// sources has the path in the cache of each staged input.
	sources []string
	// located has the servers' last answer for each input, and isLocationStale says that a fetch has failed since.
	located         []*agentpb.InputSource
	isLocationStale bool
	receivedBytes   atomic.Int64
}

// NewStaging returns a Staging whose inputs are in cache.
func NewStaging(cache *Cache, network Network) *Staging {
	return &Staging{cache: cache, network: network}
}

// GetReceivedBytes returns the bytes that the cell has fetched for this task.
func (s *Staging) GetReceivedBytes() int64 { return s.receivedBytes.Load() }

// Stage completes the input directory, and sets the fields of job that locate its inputs and its image. It
// continues an earlier call, so it is cheap once that has succeeded. It unpacks nothing until
// reserveBytes has accepted the storage that all of the task's archives need, and never more than that.
func (s *Staging) Stage(ctx context.Context, task *ledgerpb.Task, job *driver.Job, reserveBytes func(byteCount int64) error) error {
	inputs := task.Spec.Inputs
	if s.entries == nil {
		s.entries, s.sources, s.archives = make([]*entry, len(inputs)), make([]string, len(inputs)), make([]measuredArchive, len(inputs))
		s.located = make([]*agentpb.InputSource, len(inputs))
	}
	for index, input := range inputs {
		if source := s.ProducerSources[input.TaskId]; source != nil && s.entries[index] == nil {
			if err := s.stageInput(ctx, task, index, source); err != nil {
				return fmt.Errorf("input %q: %w", input.Task, err)
			}
		}
	}
	err := s.visitInputs(ctx, task, s.measureInput, func(index int) bool { return isArchive(inputs[index]) && s.archives[index].size == nil })
	if err != nil {
		return err
	}
	var unpackedBytes int64
	for _, archive := range s.archives {
		unpackedBytes += archive.unpackedBytes
	}
	if err := reserveBytes(unpackedBytes); err != nil {
		return err
	}
	err = s.visitInputs(ctx, task, s.stageInput, func(index int) bool { return s.entries[index] == nil })
	if errors.Is(err, errUnderestimated) {
		return s.Stage(ctx, task, job, reserveBytes)
	} else if err != nil {
		return err
	}
	if slices.Contains(s.entries, nil) {
		return ErrPending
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

// inputVisitor works on the input of task with the given index.
type inputVisitor func(ctx context.Context, task *ledgerpb.Task, index int, source *agentpb.InputSource) error

// visitInputs locates the inputs that isSelected accepts, and calls visit concurrently for them.
// It does not ask for the result of an awaited producer: in a link gap, that call would block the start that follows the producer.
func (s *Staging) visitInputs(ctx context.Context, task *ledgerpb.Task, visit inputVisitor, isSelected func(index int) bool) error {
	inputs := task.Spec.Inputs
	for first := 0; first < len(inputs); {
		if !isSelected(first) || ledger.AwaitsProducer(task, inputs[first].TaskId) {
			first++
			continue
		}
		sources, err := s.locateInputs(ctx, task, first)
		if err != nil {
			return err
		}
		var fetches errgroup.Group
		fetches.SetLimit(maxConcurrentFetches)
		for offset, source := range sources {
			if index := first + offset; isSelected(index) && !source.IsPending {
				fetches.Go(func() error {
					if err := visit(ctx, task, index, source); err != nil {
						return fmt.Errorf("input %q: %w", cmp.Or(inputs[index].Artifact, inputs[index].Task), err)
					}
					return nil
				})
			}
		}
		if err := fetches.Wait(); err != nil {
			s.isLocationStale = true
			return err
		}
		first += len(sources)
	}
	return nil
}

// locateInputs returns the sources of some inputs, from the index first on. Since a gap can begin at any time, it asks the
// servers again only after a failed fetch, and keeps their last answer if they do not respond.
func (s *Staging) locateInputs(ctx context.Context, task *ledgerpb.Task, first int) ([]*agentpb.InputSource, error) {
	known := s.located[first:]
	if end := slices.IndexFunc(known, func(source *agentpb.InputSource) bool { return source == nil || source.IsPending }); end >= 0 {
		known = known[:end]
	}
	if len(known) > 0 && !s.isLocationStale {
		return known, nil
	} else if len(known) > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, relocationTimeout)
		defer cancel()
	}
	sources, err := s.network.LocateInputs(ctx, &agentpb.LocateInputsRequest{
		Task: &ledgerpb.TaskKey{Tenant: task.Tenant, RequestId: task.RequestId}, FirstIndex: uint32(first),
	})
	if code := status.Code(err); len(known) > 0 && (code == codes.Unavailable || code == codes.DeadlineExceeded) {
		return known, nil
	} else if err == nil {
		copy(s.located[first:], sources)
		s.isLocationStale = false
	}
	return sources, err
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

func isArchive(input *ledgerpb.Input) bool {
	return input.Form != ledgerpb.InputForm_INPUT_FORM_AS_STORED
}

func (s *Staging) stageInput(ctx context.Context, task *ledgerpb.Task, index int, source *agentpb.InputSource) (err error) {
	contentPath := source.Path
	if isArchive(task.Spec.Inputs[index]) {
		contentPath = unpackedName
		s.entries[index], err = s.acquireUnpacked(ctx, task, index, source)
	} else {
		s.entries[index], err = s.acquireStored(ctx, task.Tenant, source)
	}
	if err == nil {
		s.sources[index] = filepath.Join(s.entries[index].directory, contentPath)
	}
	return err
}

// acquireStored returns the cache entry that holds an input as it is stored, at source.Path.
func (s *Staging) acquireStored(ctx context.Context, tenant string, source *agentpb.InputSource) (*entry, error) {
	key := computeKey(tenant, source)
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

// Release lets the cache evict the task's inputs. The next Stage starts afresh.
func (s *Staging) Release() {
	releaseEntries(append(s.entries, s.mountPoints)...)
	for _, archive := range s.archives {
		releaseEntries(archive.size, archive.stored)
	}
	s.entries, s.archives, s.mountPoints = nil, nil, nil
}

// releaseEntries ignores nil.
func releaseEntries(entries ...*entry) {
	for _, e := range entries {
		if e != nil {
			e.release()
		}
	}
}
