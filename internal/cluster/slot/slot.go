// Package slot hashes a request ID to an entry of the slot table, which names
// the request's home shard. Servers, stores and clients must agree on it.
package slot

import (
	"crypto/sha256"
	"encoding/binary"
)

// Count is the size of the slot table.
const Count = 1024

// Compute returns the slot of a request. The function is part of the stored
// format and of the API: a change would send a retried request to another shard.
func Compute(tenant, requestID string) int {
	key := binary.AppendUvarint(make([]byte, 0, 128), uint64(len(tenant)))
	digest := sha256.Sum256(append(append(key, tenant...), requestID...))
	return int(binary.BigEndian.Uint32(digest[:]) % Count)
}
