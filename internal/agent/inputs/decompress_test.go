package inputs

import (
	"bytes"
	"encoding/binary"
	"io"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestZstandardStreamMayStartWithASkippableFrame(t *testing.T) {
	encoder := require.Value(zstd.NewWriter(nil))
	for _, magic := range []uint32{0x184d2a50, 0x184d2a5f} {
		var stored []byte
		for _, part := range []string{"first ", "second"} {
			frame := encoder.EncodeAll([]byte(part), nil)
			stored = append(require.Value(binary.Append(stored, binary.LittleEndian, []uint32{magic, 4, uint32(len(frame))})), frame...)
		}

		content, err := io.ReadAll(require.Value(decompressStream(bytes.NewReader(stored))))

		if err != nil || string(content) != "first second" {
			t.Errorf("with magic=%x, content = %q, error %v, expected both frames", magic, content, err)
		}
	}
}
