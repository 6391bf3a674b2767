package backup

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory/directorypb"
	"github.com/kobalt-orbital/umbra/internal/server/backup/backuppb"
)

const (
	// hedgeDelay is the time after which a read also goes to the next server. With pollInterval it stays below a second.
	hedgeDelay     = 300 * time.Millisecond
	readRetryDelay = 50 * time.Millisecond
	readTimeout    = 30 * time.Second
	// After a response of largeResponseBytes, the next one may need longer than hedgeDelay on any server.
	largeResponseBytes = 256 << 10
	// refusalTimeout lets the source read a corrected configuration, and lets one outdated server be passed over.
	refusalTimeout  = 3 * reloadInterval
	warningInterval = 5 * time.Second
)

// shardReader reads the changes of one shard from whichever server answers first. The failover of client.Client
// does not suffice: it stays with a server that answers other calls, and backs off for up to a second.
type shardReader struct {
	source  *source
	shardID uint32
	// lastAddress has given the last answer, through lastConnections.
	lastAddress     string
	lastConnections *connections
	transferTime    time.Duration
}

// readAttempt is one call to one server.
type readAttempt struct {
	connections *connections
	address     string
	response    *umbrav1.ReadChangesResponse
	duration    time.Duration
	err         error
}

// readChanges repeats request until the shard answers, and also returns the response as a record.
func (r *shardReader) readChanges(ctx context.Context, request *umbrav1.ReadChangesRequest) (*backuppb.SegmentRecord, *umbrav1.ReadChangesResponse, error) {
	answer, err := r.waitForAnswer(ctx, request)
	if err != nil {
		return nil, nil, err
	}
	response := answer.response
	r.lastAddress, r.lastConnections, r.transferTime = answer.address, answer.connections, 0
	if proto.Size(response) >= largeResponseBytes {
		r.transferTime = answer.duration
	}
	var sent directory.Directory
	if len(response.Directory) > 0 {
		sent.Directory = &directorypb.Directory{}
		if err := proto.Unmarshal(response.Directory, sent.Directory); err != nil {
			return nil, nil, err
		}
	}
	record := &backuppb.SegmentRecord{Shards: []*backuppb.ShardChanges{{Shard: r.shardID, Batches: response.Batches, Sequence: response.Sequence, LedgerId: response.LedgerId}}}
	if sent.GetRevision() > request.DirectoryRevision {
		record.Directory = sent.Directory
	}
	return record, response, r.source.recordAnswer(sent)
}

// waitForAnswer keeps at most one attempt in progress on each server.
func (r *shardReader) waitForAnswer(ctx context.Context, request *umbrav1.ReadChangesRequest) (readAttempt, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	finished, isBusy := make(chan readAttempt), map[string]bool{}
	index := max(0, slices.Index(r.source.current.Load().addresses, r.lastAddress))
	timer, warnedAt := time.NewTimer(0), time.Now().Add(reloadInterval-warningInterval)
	defer timer.Stop()
	var refusedAt time.Time
	for {
		select {
		case <-ctx.Done():
			return readAttempt{}, ctx.Err()
		case <-timer.C:
			current, delay := r.source.current.Load(), readRetryDelay
			if index %= len(current.addresses); !isBusy[current.addresses[index]] {
				isBusy[current.addresses[index]], delay = true, hedgeDelay+2*r.transferTime
				r.startAttempt(ctx, current, index, request, finished)
			}
			index++
			timer.Reset(delay)
		case ended := <-finished:
			switch delete(isBusy, ended.address); {
			case isRefusal(ended.err):
				if r.source.hasAnsweredSince(refusedAt) {
					refusedAt = time.Now()
				} else if time.Since(refusedAt) >= refusalTimeout {
					return ended, fmt.Errorf("no server accepts the token and the ca_file of the configuration; %s: %w", ended.address, ended.err)
				}
			case !isTemporary(ended.err):
				return ended, ended.err
			}
			if time.Since(warnedAt) >= warningInterval {
				warnedAt = time.Now()
				r.source.logger.Warn("waiting for a shard", "shard", r.shardID, "server", ended.address, "error", ended.err)
			}
			timer.Reset(readRetryDelay)
		}
	}
}

func (r *shardReader) startAttempt(ctx context.Context, current *connections, index int, request *umbrav1.ReadChangesRequest, finished chan<- readAttempt) {
	request = proto.CloneOf(request)
	request.Shard = r.shardID
	if current != r.lastConnections {
		request.DirectoryRevision = 0 // The directory shows whether these connections lead to the archive's cluster.
	}
	go func() {
		callCtx, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		startTime := time.Now()
		response, err := umbrav1.NewBackupServiceClient(current.Connection(index)).ReadChanges(callCtx, request, current.tokenOption)
		select {
		case finished <- readAttempt{current, current.addresses[index], response, time.Since(startTime), err}:
		case <-ctx.Done():
		}
	}()
}

// isRefusal reports whether err means that a server runs, and it or the archiver does not accept the other's credentials.
func isRefusal(err error) bool {
	code := status.Code(err)
	// gRPC keeps only the text of a handshake's error.
	return code == codes.Unauthenticated || code == codes.PermissionDenied ||
		code == codes.Unavailable && strings.Contains(err.Error(), "failed to verify certificate")
}

// isTemporary reports whether a call that failed with err may succeed later. Replaced connections cancel their calls.
func isTemporary(err error) bool {
	return client.IsRetryable(err) || slices.Contains([]codes.Code{codes.DeadlineExceeded, codes.Canceled, codes.Aborted}, status.Code(err))
}
