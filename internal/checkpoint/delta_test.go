package checkpoint

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestScatteredWritesTravelAsDeltas(t *testing.T) {
	const stateBytes = 1_000_003
	for _, damagedCell := range []string{"none", "origin", "first", "second"} {
		t.Run("damaged base on "+damagedCell, func(t *testing.T) {
			t.Parallel()
			cells, source := []*testCell{startCell(t, "origin", nil), startCell(t, "first", nil), startCell(t, "second", nil)}, createSource(t, stateBytes)
			replicate(t, cells[0], captureState(t, cells[0].store, source, 1).Version, cells[1:]...)
			for offset := int64(0); offset < stateBytes+1000; offset += 1000 {
				writeFileAt(t, filepath.Join(source.directory, "state"), offset, []byte("row"))
			}
			version := captureState(t, cells[0].store, source, 2).Version
			for _, cell := range cells {
				if cell.peer.Name == damagedCell {
					corruptChunk(t, cell.store, 0)
				}
			}

			for index, receipt := range replicate(t, cells[0], version, cells[1:]...) {
				if receipt.Err != nil || receipt.BytesReceived > stateBytes/20 {
					t.Errorf("receipt = %+v, expected at most %d bytes", receipt, stateBytes/20)
				}
				requireRestores(t, cells[index+1].store, version, source)
			}
		})
	}
}

func TestSenderWithoutBaseSendsWholeChunks(t *testing.T) {
	origin, holder, source := startCell(t, "origin", nil), startCell(t, "holder", nil), createSource(t, 100_000)
	captureState(t, holder.store, source, 1)
	writeFileAt(t, filepath.Join(source.directory, "state"), 0, []byte("row"))
	version := captureState(t, origin.store, source, 2).Version

	require.NoError(t, replicate(t, origin, version, holder)[0].Err)

	requireRestores(t, holder.store, version, source)
}

func FuzzDecodeFilteredFrame(f *testing.F) {
	random, raster := rand.New(rand.NewPCG(1, 2)), []byte{1}
	for column := range 20_000 {
		raster = binary.LittleEndian.AppendUint16(raster, uint16(2000+900*math.Sin(float64(column)/811)+8*random.NormFloat64()))
	}
	batch := []chunk{{computeDigest(raster), len(raster)}}
	payload := (&compressor{hasSpareTime: true}).filterFrame(raster, &deltaBatch{mask: []byte{0}}, &buffer{})[frameHeaderSize:]
	if data, err := decodeChunks(frameFilteredData, payload, batch, nil, &buffer{}); err != nil || !bytes.Equal(data, raster) || len(payload) > len(raster)*6/10 {
		f.Fatalf("%d bytes decode to %d and %v, expected the original from at most 0.6 of its size", len(payload), len(data), err)
	}
	for _, seed := range [][]byte{payload, payload[:100], append([]byte{2, 1}, payload[2:]...), {0, 0}, {}} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		if data, err := decodeChunks(frameFilteredData, payload, batch, nil, &buffer{}); err == nil && len(data) != len(raster) {
			t.Errorf("decoded %d bytes, expected %d", len(data), len(raster))
		}
	})
}
