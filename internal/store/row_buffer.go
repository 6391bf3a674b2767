package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"
)

// rowBuffer collects the rows of one write. It sorts them, because Pebble's
// memtable inserts ascending keys without searching, and keeps only the last
// version of each. It copies keys, and keeps a reference to values.
type rowBuffer struct {
	rows  []row
	keys  []byte
	order []rowRank
	err   error
}

type row struct {
	key, value []byte
	isDeleted  bool
}

// rowRank holds the start of a row's key as numbers, which decide most comparisons.
type rowRank struct {
	high, low uint64
	index     int
}

func (b *rowBuffer) add(key, value []byte, isDeleted bool) {
	var start [16]byte
	copy(start[:], key)
	b.order = append(b.order, rowRank{binary.BigEndian.Uint64(start[:]), binary.BigEndian.Uint64(start[8:]), len(b.rows)})
	b.keys = append(b.keys, key...)
	b.rows = append(b.rows, row{b.keys[len(b.keys)-len(key):], value, isDeleted})
}

func (b *rowBuffer) put(key, value []byte) { b.add(key, value, false) }

func (b *rowBuffer) delete(key []byte) { b.add(key, nil, true) }

func (b *rowBuffer) putRecord(key []byte, record proto.Message) {
	value, err := encodeRecord(record)
	b.err = cmp.Or(b.err, err)
	b.put(key, value)
}

// replaceRecord puts record, or deletes the row if record is a nil pointer.
func (b *rowBuffer) replaceRecord(key []byte, record proto.Message) {
	if record.ProtoReflect().IsValid() {
		b.putRecord(key, record)
	} else {
		b.delete(key)
	}
}

func (b *rowBuffer) compareRanks(x, y rowRank) int {
	switch {
	case x.high != y.high:
		return cmp.Compare(x.high, y.high)
	case x.low != y.low:
		return cmp.Compare(x.low, y.low)
	}
	return cmp.Or(bytes.Compare(b.rows[x.index].key, b.rows[y.index].key), cmp.Compare(x.index, y.index))
}

// moveTo adds the rows to batch, and empties the buffer.
func (b *rowBuffer) moveTo(batch *pebble.Batch) error {
	slices.SortFunc(b.order, b.compareRanks)
	err := b.err
	for position, rank := range b.order {
		switch row := &b.rows[rank.index]; {
		case position+1 < len(b.order) && bytes.Equal(row.key, b.rows[b.order[position+1].index].key):
		case row.isDeleted:
			err = cmp.Or(err, batch.Delete(row.key, nil))
		default:
			err = cmp.Or(err, batch.Set(row.key, row.value, nil))
		}
	}
	clear(b.rows)
	b.rows = b.rows[:0]
	b.keys = b.keys[:0]
	b.order = b.order[:0]
	return err
}

func encodeRecord(record proto.Message) ([]byte, error) {
	if generated, ok := record.(interface{ MarshalVT() ([]byte, error) }); ok {
		return generated.MarshalVT()
	}
	return proto.Marshal(record)
}
