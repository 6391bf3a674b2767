package textfile

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"
)

func TestReaderNormalizesLineBreaksAcrossReads(t *testing.T) {
	const expected = "a\n\nb\nc\n\n"
	for _, text := range []string{expected, "\ufeffa\r\n\r\nb\rc\n\r", "\xff\xfea\x00\r\x00\r\x00\n\x00b\x00\n\x00c\x00\r\x00\r\x00"} {
		if actual, err := io.ReadAll(iotest.OneByteReader(NewReader(strings.NewReader(text)))); err != nil || string(actual) != expected {
			t.Errorf("reading %q = %q, %v, expected %q", text, actual, err, expected)
		}
	}
}
