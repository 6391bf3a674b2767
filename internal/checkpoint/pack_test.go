package checkpoint

import (
	"errors"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestSealRefusesPackThatDiffersOnDisk(t *testing.T) {
	const chunkCount = 3
	for _, chunkSize := range []int{1001, pacedRequestBytes - 1001} {
		for damagedIndex := range chunkCount + 1 {
			o, err := NewStore(t.TempDir()).openObject(testObject)
			require.NoError(t, err)
			p, err := o.createPack()
			require.NoError(t, err)
			p.isPaced = true
			var expected error
			for index := range chunkCount {
				data := generateBytes(byte(index), chunkSize)
				written := chunk{computeDigest(data), chunkSize}
				if index == damagedIndex {
					data[chunkSize-1], expected = ^data[chunkSize-1], ErrCorrupt
				}
				_, err := p.appendChunks([]chunk{written}, data)
				require.NoError(t, err)
			}
			if err := p.seal(); !errors.Is(err, expected) {
				t.Errorf("chunk size %d, damaged index %d: error = %v, expected %v", chunkSize, damagedIndex, err, expected)
			}
			require.NoError(t, o.close())
		}
	}
}
