package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"

	"github.com/kobalt-orbital/umbra/internal/base/filetree"
)

// CaptureRequest describes a version to create from local directories.
type CaptureRequest struct {
	Object  ObjectID
	Version Version
	// State and Result are nil if the version has no such tree.
	State  *Source
	Result *Source
	// RepeatStateOf, if set, replaces State: the version gets the state tree of
	// that earlier version. The zero Version stands for an empty tree.
	RepeatStateOf *Version
	// AppendOnly, if set, restricts a directory of Result to its earlier files and AddedDigests. A successful capture adds those to it.
	AppendOnly *AppendOnlyDirectory
	// AddedDigests holds the hexadecimal BLAKE3 digest that each added file must have, by its path below that directory.
	AddedDigests map[string]string
	// KeepsEmptyDirectories exempts empty directories from that restriction.
	KeepsEmptyDirectories bool
	// ExpectedResult, if set, is the digest that the result tree must have. With another, the capture fails with [ErrSourceDamaged].
	ExpectedResult *Digest
	// RequiresUnchangedState makes the capture fail with [ErrChanged] if anything in State changes while it is read.
	RequiresUnchangedState bool
	Metadata               []byte
	// IsRecoveryPoint limits the verification of a large version to the chunks that it adds.
	IsRecoveryPoint bool
	// Priority orders the reads of concurrent captures.
	Priority Priority
	// MaxBytes, if positive, bounds the data of both trees together.
	MaxBytes int64
	// OnRead, if set, is called once the directories have been read and may change
	// again, which is before the version is synced and verified.
	OnRead func()
	// StableDirectory, if set, is a directory at the top of State that stays unchanged until Capture returns. It is read after OnRead.
	StableDirectory string
	// If PartCount exceeds 1, the PartCount-1 sequences before Version are stored as
	// parts of State (see [Snapshot.IsPart]), and OnPart is called with each.
	PartCount int
	OnPart    func(Version)
}

// Capture stores the request's directories as a verified version, writing only
// the chunks that the object lacks.
//
// The version is consistent if nothing writes to the directories meanwhile.
// Otherwise it is a pre-copy: well-formed, but only useful to shrink the next
// capture and its transfer.
func (s *Store) Capture(ctx context.Context, request CaptureRequest) (Snapshot, error) {
	snapshot, err := s.captureVersion(ctx, request)
	if errors.Is(err, ErrCorrupt) && request.State != nil {
		request.State.digests.evictObsolete(nil, 0) // A damaged digest would fail every later capture too.
	}
	if err != nil {
		return Snapshot{}, fmt.Errorf("capture object %d version %s: %w", request.Object, request.Version, err)
	}
	return snapshot, nil
}

func (s *Store) captureVersion(ctx context.Context, request CaptureRequest) (Snapshot, error) {
	o, err := s.openObject(request.Object)
	if err != nil {
		return Snapshot{}, err
	}
	defer o.close()
	var manifests [treeKindCount]*manifest
	var totalBytes int64
	if request.RepeatStateOf != nil {
		request.State = nil
		if manifests[StateTree], totalBytes, err = o.readStateManifest(*request.RepeatStateOf); err != nil {
			return Snapshot{}, err
		}
	}
	var trees []*treeCapture
	for kind, source := range []*Source{request.State, request.Result} {
		if source == nil {
			continue
		}
		root, err := filetree.Open(source.directory)
		if err != nil {
			return Snapshot{}, err
		}
		defer root.Close()
		tree, err := o.planCapture(ctx, source, root, TreeKind(kind))
		if err != nil {
			return Snapshot{}, err
		}
		if tree.kind == ResultTree && request.AppendOnly != nil {
			request.AppendOnly.selectEntries(tree, request.AddedDigests, request.KeepsEmptyDirectories)
		}
		trees, totalBytes = append(trees, tree), totalBytes+tree.dataBytes
	}
	w := o.newWriter(totalBytes)
	w.isRecoveryPoint = request.IsRecoveryPoint
	defer w.close()
	return w.writeVersion(ctx, request, trees, manifests)
}

// writeVersion commits a version of trees and of manifests, which hold the trees that are already stored.
func (w *writer) writeVersion(ctx context.Context, request CaptureRequest, trees []*treeCapture, manifests [treeKindCount]*manifest) (Snapshot, error) {
	err := w.requireChunks(ctx, listChunks(&record{manifests: manifests}))
	quota := &byteQuota{limit: request.MaxBytes}
	for _, tree := range trees {
		tree.writer, tree.quota = w, quota
		tree.priority = request.Priority
		if err == nil && tree.kind == StateTree {
			err = tree.captureParts(ctx, request)
		}
		if err == nil && tree.kind == StateTree {
			err = tree.captureUnstableFiles(ctx, request.StableDirectory, request.RequiresUnchangedState)
		} else if err == nil {
			err = tree.captureUnstableFiles(ctx, "", false)
		}
	}
	if err != nil {
		return Snapshot{}, err
	}
	if request.OnRead != nil {
		request.OnRead()
	}
	for _, tree := range trees {
		manifests[tree.kind], err = tree.captureFiles(ctx)
		if err != nil {
			return Snapshot{}, err
		}
	}
	captured, err := newRecord(request.Object, request.Version, request.Metadata, manifests)
	if err != nil {
		return Snapshot{}, err
	}
	if expected := request.ExpectedResult; expected != nil && captured.Result.Digest != *expected {
		return Snapshot{}, fmt.Errorf("the result tree has digest %s, expected %s: %w", captured.Result.Digest, *expected, ErrSourceDamaged)
	}
	if request.AppendOnly == nil {
		return captured.Snapshot, w.commit(captured)
	}
	files, err := request.AppendOnly.verifyFiles(ctx, w, manifests[ResultTree], request.AddedDigests)
	if err == nil {
		err = w.commit(captured)
	}
	if err == nil {
		request.AppendOnly.files = files
	}
	return captured.Snapshot, err
}

// readStateManifest returns the state tree of version, and its size.
func (o *object) readStateManifest(version Version) (*manifest, int64, error) {
	if version == (Version{}) {
		return &manifest{chunkSize: minChunkSize}, 0, nil
	}
	stored, err := o.store.readRecord(o.id, version)
	if err != nil {
		return nil, 0, err
	}
	return stored.manifests[StateTree], stored.State.Bytes, nil
}

// byteQuota stops a capture as soon as it has seen too much data.
type byteQuota struct {
	limit int64
	used  atomic.Int64
}

func (q *byteQuota) consume(size int) error {
	if q.limit > 0 && q.used.Add(int64(size)) > q.limit {
		return fmt.Errorf("files hold more than MaxBytes=%d: %w", q.limit, ErrTooLarge)
	}
	return nil
}

// partMetadata is the metadata of a part.
const partMetadata = "part"

// IsPart reports whether the version is a part: the beginning of a state tree
// whose capture was still in progress, with holes for the rest. Parts let the
// transfer and the restore of a large tree overlap its capture.
func (s Snapshot) IsPart() bool { return string(s.Metadata) == partMetadata }

// captureParts captures all but the last of request.PartCount equal shares of the
// tree, and commits a part after each.
func (t *treeCapture) captureParts(ctx context.Context, request CaptureRequest) error {
	for remainingCount := request.PartCount; remainingCount > 1; remainingCount-- {
		if err := t.captureSegments(ctx, len(t.segments)/remainingCount); err != nil {
			return err
		}
		version := Version{request.Version.Epoch, request.Version.Sequence - uint64(remainingCount-1)}
		part, err := newRecord(request.Object, version, []byte(partMetadata), [treeKindCount]*manifest{StateTree: t.newManifest()})
		if err == nil {
			err = t.writer.commit(part)
		}
		if err != nil {
			return err
		}
		request.OnPart(version)
	}
	return nil
}

const (
	// maxPausedBytes of new chunks are written within a tenth of a second.
	maxPausedBytes      = 32 << 20
	maxPrecapturePasses = 4
)

// Precapture stores the chunks of a large state directory while the job still writes to it, so
// that a Capture under a pause finds its pages cached and few chunks to write. It creates no version.
// The chunks stay at least until release is called, which the caller must do even after an error.
func (s *Store) Precapture(ctx context.Context, id ObjectID, state *Source, maxBytes int64, isRecoveryPoint bool) (release func(), err error) {
	o := s.acquireObject(id)
	release = func() { _ = o.close() }
	if err := o.loadIndex(); err != nil {
		return release, err
	}
	var previousBytes int64
	for pass := range maxPrecapturePasses {
		addedBytes, err := o.storeChunks(ctx, state, maxBytes, isRecoveryPoint)
		if err != nil {
			return release, fmt.Errorf("precapture object %d: %w", id, err)
		}
		if addedBytes <= maxPausedBytes || pass > 0 && 2*addedBytes > previousBytes {
			break
		}
		previousBytes = addedBytes
	}
	return release, nil
}

// storeChunks makes one pass over state, unless that is small, and returns the bytes that were new.
func (o *object) storeChunks(ctx context.Context, state *Source, maxBytes int64, isRecoveryPoint bool) (addedBytes int64, err error) {
	root, err := filetree.Open(state.directory)
	if err != nil {
		return 0, err
	}
	defer root.Close()
	tree, err := o.planCapture(ctx, state, root, StateTree)
	if err != nil || tree.dataBytes <= maxAlwaysCheckedBytes {
		return 0, err
	}
	w := o.newWriter(tree.dataBytes)
	w.isRecoveryPoint = isRecoveryPoint
	defer w.close()
	tree.writer, tree.quota = w, &byteQuota{limit: maxBytes}
	tree.priority = math.MaxInt64
	if _, err := tree.captureFiles(ctx); err != nil {
		return 0, err
	}
	if err := w.flush(); err != nil {
		return 0, err
	}
	return w.addedBytes, nil
}
