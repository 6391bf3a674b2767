package checkpoint

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"
)

func generateNoise(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(data) // It never fails.
	return data
}

func TestFilterSuitsTheData(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var weights, counters []byte
	for index := range 4096 {
		weights = binary.LittleEndian.AppendUint32(weights, math.Float32bits(float32(random.NormFloat64())))
		counters = binary.LittleEndian.AppendUint16(counters, uint16(index*37))
	}
	for name, test := range map[string]struct {
		data     []byte
		expected filter
	}{
		"noise": {generateNoise(16 << 10), filter{}}, "short noise": {generateNoise(minCompressedBytes), filter{}}, "log": {generateLog(16 << 10), filter{stride: 1}},
		"weights": {weights, filter{stride: 4}}, "counters": {counters, filter{stride: 2, subtractsPrevious: true}},
	} {
		if chosen := chooseFilter(test.data, &buffer{}); chosen != test.expected {
			t.Errorf("%s: chose %+v, expected %+v", name, chosen, test.expected)
		}
	}
}

func BenchmarkChooseFilterForNoise(b *testing.B) {
	data, scratch := generateNoise(16<<10), &buffer{}
	for b.Loop() {
		chooseFilter(data, scratch)
	}
}
