package store

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

// candidateCursor is an indexCursor over tasks that the caller has named.
type candidateCursor struct {
	keys     [][]byte
	position int
}

// newCandidateCursor orders candidates as the list of filter does. It omits those that have no key in that list.
func newCandidateCursor(candidates []*ledgerpb.Task, filter *storepb.TaskFilter) *candidateCursor {
	cursor := &candidateCursor{}
	for _, task := range candidates {
		if filter.Tenant == "" {
			cursor.keys = append(cursor.keys, binary.BigEndian.AppendUint64(nil, task.Id))
		} else if task.Tenant == filter.Tenant && strings.HasPrefix(task.RequestId, filter.RequestIdPrefix) {
			cursor.keys = append(cursor.keys, appendRequestKey(nil, task))
		}
	}
	slices.SortFunc(cursor.keys, bytes.Compare)
	return cursor
}

func (c *candidateCursor) SeekGE(key []byte) bool {
	c.position, _ = slices.BinarySearchFunc(c.keys, key, bytes.Compare)
	return c.Valid()
}

func (c *candidateCursor) Next() bool {
	c.position++
	return c.Valid()
}

func (c *candidateCursor) Valid() bool { return c.position < len(c.keys) }

func (c *candidateCursor) Key() []byte { return c.keys[c.position] }
