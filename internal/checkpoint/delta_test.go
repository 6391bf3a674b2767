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

func TestSenderWithoutBaseSendsOnlyChangedBlocks(t *testing.T) {
	const chunkSize, chunkCount = 64 << 10, 20
	origin, holder, source := startCell(t, "origin", nil), startCell(t, "holder", nil), createSource(t, chunkCount*chunkSize-1000)
	source.setCache(&fileCache{chunkSize: chunkSize})
	captureState(t, holder.store, source, 1)
	for index := range int64(chunkCount) {
		writeFileAt(t, filepath.Join(source.directory, "state"), index*chunkSize+index*3000, []byte("row"))
	}
	version := captureState(t, origin.store, source, 2).Version

	receipt := replicate(t, origin, version, holder)[0]

	if expected := int64(2 * chunkCount * deltaBlockSize); receipt.Err != nil || receipt.BytesReceived > expected {
		t.Errorf("receipt = %+v, expected at most %d bytes", receipt, expected)
	}
	requireRestores(t, holder.store, version, source)
}

func TestEveryHopMinimizesBytesOfWeightsOnFastLink(t *testing.T) {
	const weightCount = 1 << 20
	origin, first, second, source := startCell(t, "origin", nil), startCell(t, "first", nil), startCell(t, "second", nil), createSource(t, 1)
	random, weights := rand.New(rand.NewPCG(1, 2)), make([]float32, weightCount)
	for index, step := range []struct{ deviation, maxRatio float64 }{{0.02, 0.88}, {0.00001, 0.62}} {
		for weightIndex := range weights {
			weights[weightIndex] += float32(step.deviation * random.NormFloat64())
		}
		writeFileAt(t, filepath.Join(source.directory, "state"), 0, require.Value(binary.Append(nil, binary.LittleEndian, weights)))
		source.setCache(&fileCache{chunkSize: 128 << 10})
		version := captureState(t, origin.store, source, uint64(index+1)).Version

		receipts := require.Value(origin.ReplicateWithOptions(t.Context(), testObject, version, []Peer{first.peer, second.peer}, 0, PushOptions{MinimizesBytes: true}))

		for _, receipt := range receipts {
			if ratio := float64(receipt.BytesReceived) / (4 * weightCount); receipt.Err != nil || ratio > step.maxRatio {
				t.Errorf("version %s: receipt = %+v with ratio %.3f, expected at most %g", version, receipt, ratio, step.maxRatio)
			}
		}
		requireRestores(t, second.store, version, source)
	}
}

func FuzzDecodeFilteredFrame(f *testing.F) {
	random, raster := rand.New(rand.NewPCG(1, 2)), []byte{1}
	for column := range 20_000 {
		raster = binary.LittleEndian.AppendUint16(raster, uint16(2000+900*math.Sin(float64(column)/811)+8*random.NormFloat64()))
	}
	batch := []chunk{{computeDigest(raster), len(raster)}}
	payload := (&compressor{usesFilters: true}).filterFrame(raster, &deltaBatch{mask: []byte{0, 0}}, &buffer{})[frameHeaderSize:]
	if data, err := decodeChunks(frameFilteredData, payload, batch, nil, &buffer{}); err != nil || !bytes.Equal(data, raster) || len(payload) > len(raster)*4/10 {
		f.Fatalf("%d bytes decode to %d and %v, expected the original from at most 0.4 of its size", len(payload), len(data), err)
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
