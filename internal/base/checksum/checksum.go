// Package checksum recognizes data that this process has seen before, in a fraction of a cryptographic hash's time.
package checksum

import (
	"hash/crc32"
	"math/rand/v2"

	"github.com/zeebo/xxh3"
)

// Sum must not leave the process. XXH3 has a secret seed, but certain pairs of changes cancel in it with
// a probability of 2^-32. The CRC is independent of it, and detects all but 2^-32 of those.
type Sum struct {
	hash      xxh3.Uint128
	crc, size uint32
}

var seed = rand.Uint64()

// Compute returns the checksum of data.
func Compute(data []byte) Sum {
	return Sum{xxh3.Hash128Seed(data, seed), crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli)), uint32(len(data))}
}
