package checkpoint

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/kobalt-orbital/umbra/internal/checkpoint/checkpointpb"
)

const (
	readerFrameBytes = 256 << 10
	// filesPerFrame paths of MaxPathBytes fit in one frame.
	filesPerFrame = 200
)

// RemoteTree reads individual files from a peer. It is not safe for concurrent
// use, and must be closed.
type RemoteTree struct {
	stream *stream
}

// OpenTree connects to one tree of a version on holder. The tree stays
// readable until it is closed or ctx ends, even if the version is released.
func (t *Transport) OpenTree(ctx context.Context, holder Peer, id ObjectID, version Version, kind TreeKind, priority Priority) (*RemoteTree, error) {
	operation := pb.Operation_OPERATION_READ_RESULT
	if kind == StateTree {
		operation = pb.Operation_OPERATION_READ_STATE
	}
	return t.openRemoteTree(ctx, holder, t.newTransfer(id, version, priority).newHello(operation))
}

// OpenLogs connects to the log directory on peer of the instance that writes or
// wrote object id under epoch. Its files may grow between calls.
func (t *Transport) OpenLogs(ctx context.Context, peer Peer, id ObjectID, epoch uint64, priority Priority) (*RemoteTree, error) {
	return t.openRemoteTree(ctx, peer, t.newTransfer(id, Version{Epoch: epoch}, priority).newHello(pb.Operation_OPERATION_READ_LOGS))
}

func (t *Transport) openRemoteTree(ctx context.Context, peer Peer, hello *pb.Hello) (*RemoteTree, error) {
	s, err := t.dialStream(ctx, peer, hello)
	if err != nil {
		return nil, err
	}
	if _, err := s.readReply(nil); err != nil {
		s.close()
		return nil, err
	}
	return &RemoteTree{stream: s}, nil
}

// Close ends the connection.
func (r *RemoteTree) Close() { r.stream.close() }

// ListFiles returns the tree's regular files.
func (r *RemoteTree) ListFiles() ([]FileInfo, error) {
	var files []FileInfo
	err := r.VisitFiles(func(file FileInfo) error {
		files = append(files, file)
		return nil
	})
	return files, err
}

// VisitFiles passes the tree's regular files, whose paths may total gigabytes, to visit. An error from visit closes the tree.
func (r *RemoteTree) VisitFiles(visit func(FileInfo) error) error {
	_, err := r.sendQuery(&pb.Query{}, func(payload []byte) error {
		list := &pb.FileList{}
		if proto.Unmarshal(payload, list) != nil {
			return r.stream.newProtocolError("a malformed file list")
		}
		for _, file := range list.Files {
			if err := visit(FileInfo{string(file.Path), file.Size}); err != nil {
				return err
			}
		}
		return nil
	})
	return err
}

// ReadFile passes a file's content, from offset to its end, to consume. Each
// slice is valid only during the call. An error from consume closes the tree.
func (r *RemoteTree) ReadFile(path string, offset int64, consume func(data []byte) error) error {
	_, err := r.sendQuery(&pb.Query{Path: []byte(path), Offset: offset}, consume)
	return err
}

func (r *RemoteTree) sendQuery(query *pb.Query, consume func([]byte) error) (*pb.Reply, error) {
	if err := r.stream.writeMessage(frameQuery, query); err != nil {
		return nil, err
	}
	return r.stream.readReply(consume)
}

// readReply passes data frames to consume until the reply arrives. It passes on no frame that differs from its checksum.
func (s *stream) readReply(consume func([]byte) error) (*pb.Reply, error) {
	var expectedChecksum []byte
	for {
		kind, payload, err := s.readFrame(s.ctx)
		reply := &pb.Reply{}
		switch {
		case err != nil:
		case kind == frameChecksum:
			expectedChecksum = slices.Clone(payload)
		case expectedChecksum != nil && (kind != frameData || !slices.Equal(expectedChecksum, computeFrameChecksum(payload))):
			err = fmt.Errorf("the data of %s was damaged in transit: %w", s.peerName, ErrUnreachable)
		case kind == frameData && consume != nil:
			expectedChecksum, err = nil, consume(payload)
		case kind == frameReply && proto.Unmarshal(payload, reply) == nil:
			return reply, decodeFailure(s.peerName, reply.Failure)
		default:
			err = s.explainUnexpectedFrame(kind, payload)
		}
		if err != nil {
			s.close()
			return nil, err
		}
	}
}

// fileTree is what a [RemoteTree] reads.
type fileTree interface {
	iterateFiles() (iter.Seq[FileInfo], error)
	listEmptyDirectories() ([]string, error)
	readFile(ctx context.Context, path string, offset int64, destination io.Writer) error
	close()
}

// openFileTree returns what hello asks for, if the peer may read it.
func (t transfer) openFileTree(s *stream, hello *pb.Hello) (fileTree, error) {
	switch hello.Operation {
	case pb.Operation_OPERATION_READ_INPUT:
		return t.openCachedInput(s.ctx, string(hello.Capability))
	case pb.Operation_OPERATION_READ_RESULT:
		s.capability = hello.Capability
	}
	if _, err := t.authorize(s, false); err != nil {
		return nil, err
	}
	switch hello.Operation {
	case pb.Operation_OPERATION_READ_RESULT:
		return t.config.Store.openTree(t.id, t.version, ResultTree)
	case pb.Operation_OPERATION_READ_STATE:
		return t.config.Store.openTree(t.id, t.version, StateTree)
	}
	if t.config.GetLogDirectory != nil {
		if directory := t.config.GetLogDirectory(t.id, t.version.Epoch); directory != "" {
			return plainDirectory(directory), nil
		}
	}
	return nil, fmt.Errorf("running job of object %d: %w", t.id, ErrNotFound)
}

// acceptReader answers queries until the reader disconnects.
func (t transfer) acceptReader(s *stream, hello *pb.Hello) error {
	tree, err := t.openFileTree(s, hello)
	if err != nil {
		return s.refuse(err)
	}
	defer tree.close()
	if err := s.writeMessage(frameReply, &pb.Reply{}); err != nil {
		return err
	}
	// Reading goes on during an answer, so that a stalled reader is noticed.
	queries := make(chan *pb.Query, 1)
	go func() {
		defer close(queries)
		defer s.close()
		for {
			query := &pb.Query{}
			if s.readMessage(frameQuery, query) != nil || len(queries) > 0 {
				return
			}
			queries <- query
		}
	}()
	output := bufio.NewWriterSize(nil, readerFrameBytes)
	for query := range queries {
		frames := pacedWriter{t, s}
		output.Reset(frames)
		reply := &pb.Reply{}
		switch {
		case query.ListsEmptyDirectories:
			err = writeDirectoryList(frames, tree)
		case len(query.Path) == 0:
			err = writeFileList(frames, tree)
		case query.IncludeSha256:
			reply.Sha256, err = readAndHashFile(s, tree, query, output)
		default:
			err = tree.readFile(s.ctx, string(query.Path), query.Offset, output)
		}
		reply.Failure = encodeFailure(errors.Join(err, output.Flush()))
		if err := s.writeMessage(frameReply, reply); err != nil {
			return err
		}
	}
	return nil
}

func writeFileList(output pacedWriter, tree fileTree) error {
	files, err := tree.iterateFiles()
	if err != nil {
		return err
	}
	list := &pb.FileList{}
	writeFrame := func() error {
		payload, err := proto.Marshal(list)
		if err == nil && len(list.Files) > 0 {
			_, err = output.Write(payload)
		}
		list.Files = nil
		return err
	}
	for file := range files {
		if list.Files = append(list.Files, &pb.Entry{Path: []byte(file.Path), Size: file.Size}); len(list.Files) == filesPerFrame {
			if err := writeFrame(); err != nil {
				return err
			}
		}
	}
	return writeFrame()
}

// pacedWriter sends each write, of at most maxFrameBytes, as one data frame.
type pacedWriter struct {
	transfer
	stream *stream
}

func computeFrameChecksum(payload []byte) []byte {
	return binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE(payload))
}

func (w pacedWriter) Write(data []byte) (int, error) {
	if err := w.waitToSend(w.stream.ctx, w.stream, len(data)); err != nil {
		return 0, err
	}
	if err := w.stream.writeFrame(frameChecksum, computeFrameChecksum(data)); err != nil {
		return 0, err
	}
	if err := w.stream.writeFrame(frameData, data); err != nil {
		return 0, err
	}
	return len(data), nil
}

// hashProgressInterval spaces the empty data frames that keep a reader's own client from timing out.
const hashProgressInterval = time.Second

// ReadFileAndSHA256 is ReadFile, and also returns the digest of the whole file. The
// holder hashes the content before offset without sending it, and consume gets empty slices meanwhile.
func (r *RemoteTree) ReadFileAndSHA256(path string, offset int64, consume func(data []byte) error) ([]byte, error) {
	reply, err := r.sendQuery(&pb.Query{Path: []byte(path), Offset: offset, IncludeSha256: true}, consume)
	return reply.GetSha256(), err
}

// readAndHashFile answers a query with include_sha256.
func readAndHashFile(s *stream, tree fileTree, query *pb.Query, output io.Writer) ([]byte, error) {
	hasher := sha256.New()
	suffix := &suffixWriter{stream: s, output: output, skipBytes: max(0, query.Offset), reportedAt: time.Now()}
	if err := tree.readFile(s.ctx, string(query.Path), 0, io.MultiWriter(hasher, suffix)); err != nil {
		return nil, err
	}
	if query.Offset < 0 || suffix.skipBytes > 0 {
		return nil, fmt.Errorf("read %q: offset=%d is outside the file", query.Path, query.Offset)
	}
	return hasher.Sum(nil), nil
}

// suffixWriter discards skipBytes, and passes the rest to output.
type suffixWriter struct {
	stream     *stream
	output     io.Writer
	skipBytes  int64
	reportedAt time.Time
}

func (w *suffixWriter) Write(data []byte) (int, error) {
	skippedCount := int(min(w.skipBytes, int64(len(data))))
	w.skipBytes -= int64(skippedCount)
	if skippedCount < len(data) {
		writtenCount, err := w.output.Write(data[skippedCount:])
		return skippedCount + writtenCount, err
	}
	if time.Since(w.reportedAt) < hashProgressInterval {
		return len(data), nil
	}
	w.reportedAt = time.Now()
	return len(data), w.stream.writeFrame(frameData, nil)
}
