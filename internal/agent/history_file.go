package agent

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"path/filepath"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	// historyFileName has a length-delimited SessionRequest for each cell, with its shard and its core.Cell.ExportHistory.
	// The SHA-256 of those follows.
	historyFileName     = "history-v1"
	historySaveInterval = 10 * time.Second
)

// runHistorySaver lets a later process answer a restore. It saves once more at the exit.
func (a *agent) runHistorySaver() {
	var savedDigest [sha256.Size]byte
	var lastErr error
	for isRunning := true; isRunning; {
		isRunning = wait.Sleep(a.ctx, historySaveInterval)
		err := errors.Join(a.saveHistory(&savedDigest), a.saveLedgerIdentities())
		if err != nil && lastErr == nil {
			a.Logger.Warn("history not saved", "error", err)
		}
		lastErr = err
	}
}

// saveHistory writes the file unless its content has savedDigest, which it updates.
func (a *agent) saveHistory(savedDigest *[sha256.Size]byte) error {
	var content bytes.Buffer
	for _, c := range a.cells {
		c.mutex.Lock()
		c.core.RecordShardCellCount(c.session.shardCellCount.Load(), c.session.cellCountTime.Load())
		report := &ledgerpb.Report{Cell: c.name, Kind: &ledgerpb.Report_Inventory{Inventory: c.core.ExportHistory()}}
		c.mutex.Unlock()
		if _, err := protodelim.MarshalTo(&content, &agentpb.SessionRequest{
			Shard: c.session.shard, RegisteredAt: c.session.registeredAt.Load(), Reports: []*agentpb.NumberedReport{{Report: report}},
		}); err != nil {
			return err
		}
	}
	digest := sha256.Sum256(content.Bytes())
	if digest == *savedDigest {
		return nil
	}
	err := writeDigestedFile(filepath.Join(a.DataDirectory, historyFileName), content.Bytes())
	if err == nil {
		*savedDigest = digest
	}
	return err
}

// readHistory calls visit for each of the agent's cells in the file of saveHistory, if there is one.
func (a *agent) readHistory(visit func(c *cell, entry *agentpb.SessionRequest, history *ledgerpb.InventoryReport)) error {
	content, err := readDigestedFile(filepath.Join(a.DataDirectory, historyFileName))
	for reader := bytes.NewReader(content); err == nil && reader.Len() > 0; {
		entry := &agentpb.SessionRequest{}
		err = protodelim.UnmarshalOptions{MaxSize: int64(len(content))}.UnmarshalFrom(reader, entry)
		for _, numbered := range entry.Reports {
			if c := a.cellsByName[numbered.Report.GetCell()]; err == nil && c != nil {
				visit(c, entry, numbered.Report.GetInventory())
			}
		}
	}
	return err
}

// readPreviousShards returns, by platform, the shards and the registration times that the previous process has saved.
func (a *agent) readPreviousShards() (shards map[string]uint32, registrationTimes map[string]int64) {
	shards, registrationTimes = map[string]uint32{}, map[string]int64{}
	_ = a.readHistory(func(c *cell, entry *agentpb.SessionRequest, _ *ledgerpb.InventoryReport) { // loadHistory returns the same error.
		shards[c.platform], registrationTimes[c.platform] = entry.Shard, max(registrationTimes[c.platform], entry.RegisteredAt)
	})
	// The history may be missing, or be that of a shard which has refused the cells.
	for platform, identity := range a.ledgers.listIdentities() {
		if shards[platform] != identity.Shard {
			registrationTimes[platform] = 0
		}
		shards[platform], registrationTimes[platform] = identity.Shard, max(registrationTimes[platform], identity.JoinedAt)
	}
	return shards, registrationTimes
}

// loadHistory gives each cell its saved history. The cells have their sessions, which do not run yet.
func (a *agent) loadHistory() error {
	return a.readHistory(func(c *cell, entry *agentpb.SessionRequest, history *ledgerpb.InventoryReport) {
		// Another shard issues the same task ids.
		if c.session.shard == entry.Shard {
			c.session.registeredAt.Store(max(c.session.registeredAt.Load(), entry.RegisteredAt))
			c.mutex.Lock()
			c.core.ImportHistory(history)
			c.mutex.Unlock()
		}
	})
}
