package router

import (
	"sync"
	"time"

	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// archiveDemandDuration is for how long after a wait the archiver polls quickly, since such calls come in series.
const archiveDemandDuration = time.Second

// archiveProgress passes a shard's archived sequence from the archiver's queries to those of the calls that wait for it.
// Both reach the leader. The zero value is valid.
type archiveProgress struct {
	mutex     sync.Mutex
	sequence  uint64
	awaitedAt time.Time
}

// observeQuery follows the success of query.
func (p *archiveProgress) observeQuery(query *shardpb.Query, result *shardpb.QueryResult) {
	if !query.ConfirmsArchive && !query.AwaitsArchive {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if query.ConfirmsArchive {
		p.sequence = max(p.sequence, query.GetFeedAfter())
	} else {
		p.awaitedAt = time.Now()
	}
	result.ArchivedSequence, result.IsArchiveAwaited = p.sequence, time.Since(p.awaitedAt) < archiveDemandDuration
}
