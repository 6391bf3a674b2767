package checkpoint

import (
	"crypto/sha256"
	"fmt"
	"io"
	"time"

	pb "github.com/kobalt-orbital/umbra/internal/checkpoint/checkpointpb"
)

// hashProgressInterval spaces the empty data frames that keep a reader's own client from timing out.
const hashProgressInterval = time.Second

// ReadFileAndSHA256 is ReadFile, and also returns the digest of the whole file. The
// holder hashes the content before offset without sending it, and consume gets empty slices meanwhile.
func (r *RemoteTree) ReadFileAndSHA256(path string, offset int64, consume func(data []byte) error) ([]byte, error) {
	reply, err := r.sendQuery(&pb.Query{Path: []byte(path), Offset: offset, IncludeSha256: true}, consume)
	if err != nil || len(reply.Sha256) > 0 {
		return reply.GetSha256(), err
	}
	// The holder runs release 0.1.0.
	hasher := sha256.New()
	err = r.ReadFile(path, 0, func(data []byte) error {
		hasher.Write(data)
		return consume(nil)
	})
	return hasher.Sum(nil), err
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
