package inputs

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/harness/imagetest"
)

// parseEntries builds a tar archive of words: "name/" is a directory, "name>target" a
// symlink, "name=target" a hard link, "name%" a FIFO, and "name:size" or "name" a regular file.
func parseEntries(text string) []byte {
	var headers []tar.Header
	for word := range strings.FieldsSeq(text) {
		header := tar.Header{Name: word}
		if name, target, isSymlink := strings.Cut(word, ">"); isSymlink {
			header = tar.Header{Typeflag: tar.TypeSymlink, Name: name, Linkname: target}
		} else if name, target, isHardLink := strings.Cut(word, "="); isHardLink {
			header = tar.Header{Typeflag: tar.TypeLink, Name: name, Linkname: target}
		} else if name, isFIFO := strings.CutSuffix(word, "%"); isFIFO {
			header = tar.Header{Typeflag: tar.TypeFifo, Name: name}
		} else if name, size, hasSize := strings.Cut(word, ":"); hasSize {
			header.Name = name
			require.Value(fmt.Sscan(size, &header.Size))
		}
		headers = append(headers, header)
	}
	return buildTar(headers...)
}

// describeTree lists directory in the notation of parseEntries.
func describeTree(t *testing.T, directory string) string {
	t.Helper()
	var words []string
	require.NoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		switch name := strings.TrimPrefix(path, directory+"/"); {
		case err != nil || path == directory:
		case info.IsDir():
			words = append(words, name+"/")
		case info.Mode().IsRegular():
			words = append(words, fmt.Sprintf("%s:%d", name, info.Size()))
		default:
			words = append(words, name+">"+require.Value(os.Readlink(path)))
		}
		return err
	}))
	return strings.Join(words, " ")
}

func TestLayersApplyAsTheImageSpecificationDefines(t *testing.T) {
	for name, test := range map[string]struct{ layers, expected string }{
		"hard link keeps its content":      {"a:1 b=a | a:2", "a:2 b:1"},
		"hard link outlives its target":    {"a:1 b=a | .wh.a", "b:1"},
		"hard link to a lower layer":       {"a:1 | b=a", "a:1 b:1"},
		"absolute name replaces":           {"a:1 | /a:2", "a:2"},
		"whiteout before its replacement":  {"d/ d/old | .wh.d d/ d/new", "d/ d/new:0"},
		"whiteout after its replacement":   {"d/ d/old | d/ d/new .wh.d", "d/ d/new:0"},
		"opaque whiteout in any position":  {"d/e/old d/old kept | d/e/new d/.wh..wh..opq", "d/ d/e/ d/e/new:0 kept:0"},
		"opaque whiteout of the root":      {"old | new .wh..wh..opq", "new:0"},
		"whiteout of nothing":              {"a | .wh.b d/.wh.c a/.wh.e", "a:0"},
		"whiteout does not follow symlink": {"d/a e/a | d>e d/.wh.a d/.wh..wh..opq", "d>e e/ e/a:0"},
		"file between two directories":     {"d/ d/old | d:1 | d/ d/new", "d/ d/new:0"},
		"directory replaces a symlink":     {"e/ d>e | d/ d/new", "d/ d/new:0 e/"},
		"file replaces a symlink":          {"a:1 b>a | b:2", "a:1 b:2"},
		"file below a lower symlink":       {"usr/bin/ bin>usr/bin | bin/tool:1", "bin>usr/bin usr/ usr/bin/ usr/bin/tool:1"},
		"file below an absolute symlink":   {"run/ var/run>/run | var/run/d/a:1 b=var/run/d/a", "b:1 run/ run/d/ run/d/a:1 var/ var/run>/run"},
		"whiteout below absolute symlink":  {"e/a e/b f/c d>/e g>/f | d/.wh.a g/.wh..wh..opq", "d>/e e/ e/b:0 f/ g>/f"},
		"file below a surplus parent":      {"e/ d>../../e | d/a", "d>../../e e/ e/a:0"},
		"whiteout before its directory":    {"e/a:1 d>e | d/.wh..wh..opq d/", "d/ e/ e/a:1"},
		"directory below a new symlink":    {"e/x>t f/ d>e | d>f d/x/", "d>f e/ e/x>t f/ f/x/"},
		"child of a hidden symlink":        {"e/x>t d>e | .wh.d d/x", "d/ d/x:0 e/ e/x>t"},
		"child before its directory":       {"e/x>t d>e | d/x d/", "d/ d/x:0 e/ e/x>t"},
		"whiteout below a hidden symlink":  {"e/a d>e | d/.wh.a .wh.d", "e/ e/a:0"},
		"symlink in an opaque directory":   {"e/x>t p/d>/e | p/d/x p/.wh..wh..opq", "e/ e/x>t p/ p/d/ p/d/x:0"},
		"file below a dangling symlink":    {"run>r2 | run/d/a:1", "r2/ r2/d/ r2/d/a:1 run>r2"},
		"FIFO replaces a file":             {"a:1 | a%", ""},
		"whiteout below a lower symlink":   {"e/ d>e | d/a | d/.wh.a", "d>e e/"},
		"whiteout precedes its layer":      {"e/a:1 d>e | d/a:2 .wh.d", "d/ d/a:2 e/ e/a:1"},
		"opaque directory over a symlink":  {"e/a:1 d>e | d/ d/.wh..wh..opq", "d/ e/ e/a:1"},
		"whiteout of a parent":             {"d/a | d/.wh... d/.wh.", "d/ d/a:0"},
		"symlink with a surplus parent":    {"a d/b>../../a", "a:0 d/ d/b>../../a"},
		"name that is not UTF-8":           {"d/\xe9/old | d/\xe9/new d/.wh..wh..opq", "d/ d/\xe9/ d/\xe9/new:0"},
	} {
		var layers [][]byte
		for entries := range strings.SplitSeq(test.layers, "|") {
			layers = append(layers, parseEntries(entries))
		}
		directory := t.TempDir()
		if err := unpackImage(t.Context(), imagetest.WriteLayout(t, imagetest.Build(t, nil, layers...)), directory, testLimit); err != nil {
			t.Errorf("%s: %v", name, err)
		} else if actual := describeTree(t, filepath.Join(directory, imageRootName)); actual != test.expected {
			t.Errorf("%s: tree = %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestLayersShareOneLimit(t *testing.T) {
	image := imagetest.Build(t, nil, parseEntries("a:600000"), parseEntries("b:600000"))
	if err := unpackImage(t.Context(), imagetest.WriteLayout(t, image), t.TempDir(), testLimit); err == nil || !strings.Contains(err.Error(), "unpacks to more than") {
		t.Errorf("error = %v, expected the limit", err)
	}
}

// Repeated names come from tar --append, and from a file that is named twice on its command line.
func TestLaterEntryOfAnArchiveReplacesAnEarlierOne(t *testing.T) {
	for entries, expected := range map[string]string{
		"a:1 b=a a:2": "a:2 b:1",
		"a:1 a=a":     "a:1",
		"a>b a>c":     "a>c",
		"a>b a:1":     "a:1",
		"a .wh.a":     ".wh.a:0 a:0",
	} {
		directory := t.TempDir()
		if err := extractTar(t.Context(), bytes.NewReader(parseEntries(entries)), directory, testLimit); err != nil {
			t.Errorf("%s: %v", entries, err)
		} else if actual := describeTree(t, directory); actual != expected {
			t.Errorf("%s: tree = %q, expected %q", entries, actual, expected)
		}
	}
}

func TestCompressedArchiveIsVerifiedByItsChecksum(t *testing.T) {
	var compressed bytes.Buffer
	writer := require.Value(gzip.NewWriterLevel(&compressed, gzip.NoCompression))
	require.Value(writer.Write(append(parseEntries("a:1000"), make([]byte, 1<<17)...)))
	require.NoError(t, writer.Close())
	unpackContent := func(content []byte) error {
		archivePath := filepath.Join(t.TempDir(), "archive")
		require.NoError(t, os.WriteFile(archivePath, content, 0o600))
		return unpackArchive(t.Context(), archivePath, t.TempDir(), testLimit)
	}

	// bsdtar pads the compressed stream to a whole record.
	for _, paddingBytes := range []int{1, 9, 512} {
		require.NoError(t, unpackContent(slices.Concat(compressed.Bytes(), make([]byte, paddingBytes))))
	}
	if unpackContent(compressed.Bytes()[:compressed.Len()-3]) == nil {
		t.Error("an archive with a truncated checksum was unpacked")
	}
	compressed.Bytes()[1000] ^= 1
	if err := unpackContent(compressed.Bytes()); !errors.Is(err, gzip.ErrChecksum) {
		t.Errorf("error = %v, expected %v", err, gzip.ErrChecksum)
	}
}
