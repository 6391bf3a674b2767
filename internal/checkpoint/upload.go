package checkpoint

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	pb "github.com/kobalt-orbital/umbra/internal/checkpoint/checkpointpb"
)

const (
	// ArtifactPath is the one file in the result tree of an uploaded artifact.
	ArtifactPath = "content"
	// uploadDirectoryName, in the object's directory, stages an upload.
	uploadDirectoryName = "upload"
)

// UploadRequest appends one part to an artifact.
type UploadRequest struct {
	Object   ObjectID
	Version  Version
	Priority Priority
	// Chain lists the replicas. The first stages the parts.
	Chain []Peer
	// Size and SHA256 describe the whole artifact. Clients compute that digest, and
	// unlike BLAKE3 it is in every standard library.
	Size   int64
	SHA256 [sha256.Size]byte
	// Data is ignored unless Offset equals the number of staged bytes.
	Offset int64
	Data   []byte
}

// UploadResult is the state of an upload.
type UploadResult struct {
	// StagedBytes is the offset of the next part.
	StagedBytes int64
	// Tree exists once the artifact is complete. Receipts then has one element
	// per peer of the chain.
	Tree     Tree
	Receipts []Receipt
}

// Upload stages a part on the first peer of the chain. When that completes the
// artifact, the peer checks its digest, stores it as a version and replicates it.
// Content with another digest is discarded, with [ErrConflict]. An empty part
// asks for the offset at which to resume, or repeats the replication.
func (t *Transport) Upload(ctx context.Context, request UploadRequest) (UploadResult, error) {
	hello := t.newTransfer(request.Object, request.Version, request.Priority).newHello(pb.Operation_OPERATION_UPLOAD)
	hello.Chain = encodeChain(request.Chain[1:])
	s, err := t.dialStream(ctx, request.Chain[0], hello)
	if err != nil {
		return UploadResult{}, err
	}
	defer s.close()
	upload := &pb.Upload{Size: request.Size, Digest: request.SHA256[:], Offset: request.Offset, PartSize: int64(len(request.Data))}
	if err := s.writeMessage(frameUpload, upload); err != nil {
		return UploadResult{}, err
	}
	// The receiver grants credit by data frames that each hold a byte count.
	unsent := bytes.NewBuffer(request.Data)
	reply, err := s.readReply(func(credit []byte) error {
		byteCount, _ := binary.Uvarint(credit)
		frame := append(make([]byte, frameHeaderSize), unsent.Next(int(min(byteCount, maxFrameBytes)))...)
		// A write has no deadline, so the reads continue meanwhile, and report any failure. The next credit follows this frame.
		go func() { _ = s.writePreparedFrame(frameData, frame) }()
		return nil
	})
	if err != nil {
		return UploadResult{}, err
	}
	result := UploadResult{StagedBytes: reply.StagedBytes, Tree: newTree(reply.Tree)}
	if result.Tree.Exists() {
		result.Receipts, err = s.decodeReceipts(request.Chain, reply.Receipts)
	}
	return result, err
}

func (t transfer) acceptUpload(s *stream, chain []Peer) error {
	replicaToken, err := t.authorize(s, true)
	if err != nil {
		return s.refuse(err)
	}
	upload := &pb.Upload{}
	if err := s.readMessage(frameUpload, upload); err != nil {
		return err
	}
	snapshot, stagedBytes, err := t.receiveUpload(s, upload)
	if err != nil {
		return s.refuse(err)
	}
	reply := &pb.Reply{StagedBytes: stagedBytes}
	if snapshot.Result.Exists() {
		if t.config.OnReceived != nil {
			t.config.OnReceived(snapshot)
		}
		receipts, err := t.Replicate(s.ctx, t.id, t.version, chain, t.rank.priority)
		if err != nil {
			return s.refuse(err)
		}
		reply.Tree = &pb.TreeHeader{ManifestDigest: snapshot.Result.Digest[:], DataBytes: snapshot.Result.Bytes}
		reply.Receipts = appendEncodedReceipts([]*pb.Receipt{{Grant: replicaToken}}, receipts)
	}
	err = s.writeMessage(frameReply, reply)
	s.finish(nil, nil)
	return err
}

// receiveUpload returns the artifact's snapshot if it is complete, and the
// number of bytes that are staged.
func (t transfer) receiveUpload(s *stream, upload *pb.Upload) (Snapshot, int64, error) {
	store := t.config.Store
	o := store.acquireObject(t.id)
	defer o.close()
	o.uploadMutex.Lock()
	defer o.uploadMutex.Unlock()
	if snapshot, err := store.GetSnapshot(t.id, t.version); err == nil && store.Scrub(s.ctx, t.id) == nil {
		return snapshot, upload.Size, nil
	}
	directory := filepath.Join(o.directory, uploadDirectoryName)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return Snapshot{}, 0, err
	}
	// Staged bytes are not synced: the digest detects what a power loss damages.
	file, err := os.OpenFile(filepath.Join(directory, ArtifactPath), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return Snapshot{}, 0, err
	}
	defer file.Close()
	stagedBytes, err := t.stagePart(s, upload, file)
	if err != nil || stagedBytes < upload.Size {
		return Snapshot{}, stagedBytes, err
	}
	snapshot, err := store.captureUpload(s.ctx, t.id, t.version, file, upload)
	return snapshot, stagedBytes, err
}

// captureUpload stores the directory of file, a complete upload, as a version, and removes it unless that may succeed later.
func (s *Store) captureUpload(ctx context.Context, id ObjectID, version Version, file *os.File, upload *pb.Upload) (Snapshot, error) {
	directory := filepath.Dir(file.Name())
	if err := verifyUpload(file, upload); err != nil {
		return Snapshot{}, errors.Join(err, os.RemoveAll(directory))
	}
	// A fixed time gives the same manifest on whichever replica stages the upload.
	if err := os.Chtimes(file.Name(), time.Time{}, time.Unix(1, 0)); err != nil {
		return Snapshot{}, err
	}
	source := NewSource(directory)
	source.isDense = true
	snapshot, err := s.Capture(ctx, CaptureRequest{Object: id, Version: version, Result: source})
	if err != nil {
		return Snapshot{}, err
	}
	return snapshot, os.RemoveAll(directory)
}

// stagePart appends the announced part to file, and returns the file's size.
func (t transfer) stagePart(s *stream, upload *pb.Upload, file *os.File) (int64, error) {
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil || size != upload.Offset {
		return size, err
	}
	if upload.PartSize > upload.Size-size {
		return size, fmt.Errorf("part of %d bytes at offset %d exceeds size=%d: %w", upload.PartSize, size, upload.Size, ErrTooLarge)
	}
	limiter := t.config.ReceiveLimiter
	for end := size + upload.PartSize; size < end; {
		credit := int(min(end-size, int64(chooseBatchSize(limiter, 1))))
		if err := t.reserveBytes(s.ctx, int64(credit)); err != nil {
			return size, err
		}
		var data []byte
		err = s.writeFrame(frameData, binary.AppendUvarint(nil, uint64(credit)))
		if err == nil {
			data, err = s.expectFrame(s.ctx, frameData)
		}
		if err != nil {
			t.abandonBytes(int64(credit))
			return size, err
		}
		t.awaitedBytes.Add(-int64(credit))
		if len(data) != credit {
			return size, s.newProtocolError("%d bytes of an upload, expected %d", len(data), credit)
		}
		if _, err := file.Write(data); err != nil {
			return size, err
		}
		size += int64(credit)
	}
	return size, nil
}

func verifyUpload(file *os.File, upload *pb.Upload) error {
	hasher := sha256.New()
	if _, err := io.CopyBuffer(hasher, io.NewSectionReader(file, 0, MaxTreeBytes), make([]byte, maxChunkSize)); err != nil {
		return err
	}
	if actual := hasher.Sum(nil); !bytes.Equal(actual, upload.Digest) {
		return fmt.Errorf("uploaded content has digest %x, expected %x: %w", actual, upload.Digest, ErrConflict)
	}
	return nil
}
