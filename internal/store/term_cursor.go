package store

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// maxIntersectionSeeks bounds the search for one position. The cursor then proposes a task
// that some clause lacks, which counts against the rows of the page.
const maxIntersectionSeeks = 8

// termCursor intersects clauses, each of which is a union of terms. Its keys are page tokens: task ids, or keys of tableRequests.
type termCursor struct {
	clauses [][]termRange
	// No task after lastFlushedID has a row for termUnfinished. In a tenant's list, unflushedKeys has their keys.
	lastFlushedID uint64
	unflushedKeys [][]byte
	// key is nil at the end.
	key []byte
}

// termRange has the rows of one term. A row's key is prefix and a page token.
type termRange struct {
	term     term
	prefix   []byte
	iterator *pebble.Iterator
}

// newTermCursor returns a cursor without iterators, and their bounds. tenant and requestPrefix are empty for the tasks of all tenants.
func newTermCursor(clauses [][]term, tenant string, requestPrefix []byte, unflushed *unflushedTasks) (cursor *termCursor, bounds []*pebble.IterOptions) {
	cursor = &termCursor{clauses: make([][]termRange, len(clauses)), lastFlushedID: unflushed.floor}
	for index, clause := range clauses {
		for _, next := range clause {
			prefix := makeNumberKey(tableTenantTerms, uint64(next))
			switch {
			case next == termUnfinished && tenant == "":
				prefix = makeNumberKey(tableLiveTasks)
			case next == termUnfinished:
				cursor.unflushedKeys = unflushed.listUnfinishedKeys(tenant, requestPrefix)
			case tenant == "":
				prefix[0] = tableTerms
			}
			lowerBound := append(bytes.Clone(prefix), requestPrefix...)
			cursor.clauses[index] = append(cursor.clauses[index], termRange{term: next, prefix: prefix})
			bounds = append(bounds, &pebble.IterOptions{LowerBound: lowerBound, UpperBound: makeUpperBound(lowerBound)})
		}
	}
	return cursor, bounds
}

// setIterators takes one iterator for each of the bounds of newTermCursor.
func (c *termCursor) setIterators(iterators []*pebble.Iterator) {
	for _, clause := range c.clauses {
		for index := range clause {
			clause[index].iterator, iterators = iterators[0], iterators[1:]
		}
	}
}

// SeekGE moves to the first candidate from key on. It also ends at an error of an iterator, which that keeps for Close.
func (c *termCursor) SeekGE(key []byte) bool {
	for seekCount, agreementCount := 0, 0; key != nil && agreementCount < len(c.clauses) && seekCount < maxIntersectionSeeks; seekCount++ {
		next := c.seekClause(c.clauses[seekCount%len(c.clauses)], key)
		if agreementCount++; !bytes.Equal(next, key) {
			agreementCount = 1
		}
		key = next
	}
	c.key = key
	return c.Valid()
}

// seekClause returns the first token of clause from key on, or nil.
func (c *termCursor) seekClause(clause []termRange, key []byte) (lowest []byte) {
	offerToken := func(token []byte) {
		if lowest == nil || bytes.Compare(token, lowest) < 0 {
			lowest = bytes.Clone(token)
		}
	}
	for _, rows := range clause {
		if rows.iterator.SeekGE(append(bytes.Clone(rows.prefix), key...)) {
			offerToken(rows.iterator.Key()[len(rows.prefix):])
		} else if rows.iterator.Error() != nil {
			return nil
		}
		if rows.prefix[0] == tableLiveTasks {
			offerToken(binary.BigEndian.AppendUint64(nil, max(parseLastNumber(key), c.lastFlushedID+1)))
		} else if index, _ := slices.BinarySearchFunc(c.unflushedKeys, key, bytes.Compare); rows.term == termUnfinished && index < len(c.unflushedKeys) {
			offerToken(c.unflushedKeys[index])
		}
	}
	return lowest
}

// Next moves to the next candidate. Every key ends with a task id.
func (c *termCursor) Next() bool {
	idStart := len(c.key) - numberBytes
	return c.SeekGE(binary.BigEndian.AppendUint64(c.key[:idStart:idStart], parseLastNumber(c.key)+1))
}

func (c *termCursor) Valid() bool { return c.key != nil }

func (c *termCursor) Key() []byte { return c.key }
