package shard

import (
	"context"
	"hash/maphash"
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store"
)

// feedIndexLifetime is how long a feedIndex keeps its segments, which take 12 bytes for each task record.
const feedIndexLifetime = 10 * time.Minute

var feedIndexSeed = maphash.MakeSeed()

// writtenFeed is the part of the store that a feedIndex reads.
type writtenFeed interface {
	ReadWrittenFeed(ctx context.Context, after, last uint64) ([]*ledgerpb.Transaction, error)
}

// feedIndex does for watchers that are far behind what watchIndex does for those at the present, as when all of them resume
// after a failover. The first to reach a part of the feed notes which tasks it has, and each then decodes only its own log entries.
// The zero value is valid.
type feedIndex struct {
	mutex sync.Mutex
	// segments are disjoint, in order, and immutable.
	segments []*feedSegment
}

// feedSegment lists the task records of the transactions with a sequence in (after, last].
type feedSegment struct {
	after, last uint64
	records     []indexedRecord
}

// indexedRecord is in the transaction with the sequence feedSegment.after+offset. A collision of hashes costs only a read.
type indexedRecord struct{ offset, tenantHash, requestHash uint32 }

func hashName(name string) uint32 { return uint32(maphash.String(feedIndexSeed, name)) }

// readTransactions is ReadFeed, but may omit transactions without a task of key. If it omits the last one, an empty transaction has that sequence.
func (x *feedIndex) readTransactions(ctx context.Context, feed writtenFeed, key store.RequestKey, after uint64) (transactions []*ledgerpb.Transaction, _ error) {
	segment, err := x.loadSegment(ctx, feed, after)
	if err != nil {
		return nil, err
	}
	tenantHash, requestHash := hashName(key.Tenant), hashName(key.RequestID)
	for _, record := range segment.records {
		sequence := segment.after + uint64(record.offset)
		if record.tenantHash != tenantHash || sequence <= after || key.RequestID != "" && record.requestHash != requestHash {
			continue
		}
		// A timeout here would discard the earlier reads, and could do so in every poll.
		read, err := feed.ReadWrittenFeed(context.WithoutCancel(ctx), sequence-1, sequence)
		if err != nil {
			return nil, err
		}
		transactions, after = append(transactions, read...), read[len(read)-1].Sequence
	}
	if after < segment.last {
		transactions = append(transactions, &ledgerpb.Transaction{Sequence: segment.last})
	}
	return transactions, nil
}

// loadSegment returns the segment with sequence after+1, and reads it if there is none.
func (x *feedIndex) loadSegment(ctx context.Context, feed writtenFeed, after uint64) (*feedSegment, error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	index, last := sort.Search(len(x.segments), func(index int) bool { return x.segments[index].last > after }), uint64(math.MaxUint64)
	if index < len(x.segments) {
		if last = x.segments[index].after; last <= after {
			return x.segments[index], nil
		}
	}
	transactions, err := feed.ReadWrittenFeed(ctx, after, last)
	if err != nil {
		return nil, err
	}
	segment := &feedSegment{after: after, last: after}
	for _, transaction := range transactions {
		// A restore leaves a gap in the sequences, which no cursor passes.
		if transaction.Sequence != segment.last+1 || transaction.Sequence > last {
			break
		}
		segment.last++
		for _, task := range transaction.Tasks {
			segment.records = append(segment.records, indexedRecord{uint32(segment.last - after), hashName(task.Tenant), hashName(task.RequestId)})
		}
	}
	if len(x.segments) == 0 {
		time.AfterFunc(feedIndexLifetime, x.clearSegments)
	}
	x.segments = slices.Insert(x.segments, index, segment)
	return segment, nil
}

func (x *feedIndex) clearSegments() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.segments = nil
}
