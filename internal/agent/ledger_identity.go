package agent

import (
	"errors"
	"maps"
	"path/filepath"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// ledgersFileName has an agentpb.StoredLedgers, in the format of writeDigestedFile.
const ledgersFileName = "ledgers-v1"

// ledgerIdentities has, by platform, the ledger that the data of the agent's cells belongs to. An entry is saved before
// the first schedule of its ledger is applied. It is safe for concurrent use, and the zero value has no entry.
type ledgerIdentities struct {
	mutex      sync.Mutex
	byPlatform map[string]*ledgerpb.LedgerIdentity
	isUnsaved  bool
}

// loadLedgerIdentities leaves a.ledgers empty if the file is missing or damaged.
func (a *agent) loadLedgerIdentities() error {
	stored := &agentpb.StoredLedgers{}
	encoded, err := readDigestedFile(filepath.Join(a.DataDirectory, ledgersFileName))
	if err = errors.Join(err, proto.Unmarshal(encoded, stored)); err == nil {
		a.ledgers.byPlatform = stored.ByPlatform
	}
	return err
}

// getIdentity returns nil for a platform that has joined no ledger.
func (l *ledgerIdentities) getIdentity(platform string) *ledgerpb.LedgerIdentity {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.byPlatform[platform]
}

func (l *ledgerIdentities) listIdentities() map[string]*ledgerpb.LedgerIdentity {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return maps.Clone(l.byPlatform)
}

// observeUpdate records that shard has sent update, which has a cell record, to a cell of platform at ledgerTime. It reports whether a save is due.
func (l *ledgerIdentities) observeUpdate(platform string, shard uint32, update *agentpb.ScheduleUpdate, ledgerTime int64) (isUnsaved bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	old := l.byPlatform[platform]
	identity := &ledgerpb.LedgerIdentity{Shard: shard, LedgerId: update.LedgerId}
	if old != nil && old.Shard == shard {
		// The restore of a backup without an id draws another, and takes any cell. A later backup must still find its own.
		identity.JoinedAt, identity.LedgerId = old.JoinedAt, old.LedgerId
	}
	// A reconciling shard may yet lose the platform to the one that had it before the restore.
	if identity.JoinedAt == 0 && update.Record.Reconciliation == ledgerpb.Reconciliation_RECONCILIATION_NONE {
		identity.JoinedAt = ledgerTime
	}
	if identity.LedgerId == 0 || old != nil && old.Shard == shard && old.JoinedAt == identity.JoinedAt {
		return false
	}
	if l.byPlatform == nil {
		l.byPlatform = map[string]*ledgerpb.LedgerIdentity{}
	}
	l.byPlatform[platform], l.isUnsaved = identity, true
	return true
}

// recordLedgers precedes the application of the updates of response.
func (s *session) recordLedgers(response *agentpb.SessionResponse) {
	a, isUnsaved := s.agent, false
	for _, update := range response.Updates {
		if c := a.cellsByName[update.Cell]; c != nil && update.Record != nil {
			isUnsaved = a.ledgers.observeUpdate(c.platform, s.shard, update, response.LedgerTime) || isUnsaved
		}
	}
	if !isUnsaved {
		return
	}
	// A disk that refuses the file must not keep its cells from their limits. runHistorySaver repeats the save.
	if err := a.saveLedgerIdentities(); err != nil {
		a.Logger.Warn("ledger identity not saved", "error", err)
	}
}

// saveLedgerIdentities writes the file if it lacks an entry.
func (a *agent) saveLedgerIdentities() error {
	l := &a.ledgers
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isUnsaved {
		return nil
	}
	encoded, err := proto.Marshal(&agentpb.StoredLedgers{ByPlatform: l.byPlatform})
	if err == nil {
		err = writeDigestedFile(filepath.Join(a.DataDirectory, ledgersFileName), encoded)
	}
	l.isUnsaved = err != nil
	return err
}
