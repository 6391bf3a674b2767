package inputs

import (
	"archive/tar"
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/harness/imagetest"
)

var testLimit = unpackLimit{1 << 20, func(int64) error { return nil }}

func buildTar(headers ...tar.Header) []byte {
	var buffer bytes.Buffer
	archive := tar.NewWriter(&buffer)
	for _, header := range headers {
		if archive.WriteHeader(&header) == nil {
			_, _ = archive.Write(make([]byte, header.Size))
		}
	}
	archive.Close()
	return buffer.Bytes()
}

func TestArchiveWritesNothingOutsideItsDirectory(t *testing.T) {
	outside := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(outside, "secret"), nil, 0o600))
	escape := tar.Header{Typeflag: tar.TypeSymlink, Name: "link", Linkname: outside}
	for name, headers := range map[string][]tar.Header{
		"parent path":           {{Name: "../file"}},
		"file below a symlink":  {escape, {Name: "link/file"}},
		"symlink below symlink": {escape, {Typeflag: tar.TypeSymlink, Name: "link/file", Linkname: "x"}},
		"hard link to a parent": {{Typeflag: tar.TypeLink, Name: "file", Linkname: "../" + filepath.Base(outside) + "/secret"}},
		"hard link via symlink": {escape, {Typeflag: tar.TypeLink, Name: "file", Linkname: "link/secret"}},
		"more than the limit":   {{Name: "a", Size: 600 << 10}, {Name: "b", Size: 600 << 10}},
	} {
		if err := extractTar(t.Context(), bytes.NewReader(buildTar(headers...)), t.TempDir(), testLimit); err == nil {
			t.Errorf("%s: extracted, expected an error", name)
		}
	}
	if entries := require.Value(os.ReadDir(outside)); len(entries) != 1 {
		t.Errorf("the outside directory has %v, expected only its own file", entries)
	}
}

func TestArchiveIsReadableWhateverItsModes(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, extractTar(t.Context(), bytes.NewReader(buildTar(
		tar.Header{Typeflag: tar.TypeDir, Name: "./private/", Mode: 0},
		tar.Header{Name: "/private/program", Mode: 0o4700, Size: 3},
		tar.Header{Typeflag: tar.TypeLink, Name: "alias", Linkname: "/private/program"},
	)), directory, testLimit))

	for name, expected := range map[string]fs.FileMode{"private": fs.ModeDir | 0o755, "private/program": 0o755, "alias": 0o755} {
		if mode := require.Value(os.Lstat(filepath.Join(directory, name))).Mode(); mode != expected {
			t.Errorf("mode of %s = %s, expected %s", name, mode, expected)
		}
	}
}

func TestImageLayersAreFlattenedInBothArchiveFormats(t *testing.T) {
	image := imagetest.Build(t, []string{"MODE=test"},
		buildTar(tar.Header{Name: "kept", Size: 1}, tar.Header{Name: "replaced", Size: 1}, tar.Header{Name: "deleted"}),
		buildTar(tar.Header{Name: "replaced", Size: 2}, tar.Header{Name: ".wh.deleted"}))
	for _, archivePath := range []string{imagetest.WriteLayout(t, image), imagetest.WriteDockerArchive(t, image)} {
		directory := t.TempDir()
		require.NoError(t, unpackImage(t.Context(), archivePath, directory, testLimit))

		unpacked := require.Value(readImage(directory))
		entries := require.Value(os.ReadDir(unpacked.RootDirectory))
		if len(entries) != 2 || require.Value(entries[1].Info()).Size() != 2 || unpacked.Environment[0] != "MODE=test" {
			t.Errorf("%s: files = %v, environment = %v, expected kept, the upper replaced, and MODE", archivePath, entries, unpacked.Environment)
		}
	}
}

func TestFileThatIsNoImageIsNamedAsSuch(t *testing.T) {
	archivePath := filepath.Join(t.TempDir(), "plain.tar")
	require.NoError(t, os.WriteFile(archivePath, buildTar(tar.Header{Name: "file"}), 0o600))
	if err := unpackImage(t.Context(), archivePath, t.TempDir(), testLimit); err == nil || !strings.Contains(err.Error(), "expected an OCI image") {
		t.Errorf("error = %v, expected it to name the formats", err)
	}
}

func TestArchiveBeyondALimitIsRefused(t *testing.T) {
	largeHeader := tar.Header{Name: "file", PAXRecords: map[string]string{"comment": strings.Repeat("x", 500_000)}}
	for name, test := range map[string]struct {
		archive  []byte
		expected string
	}{
		"long path":           {buildTar(tar.Header{Name: strings.Repeat("directory-with-a-long-name/", 160) + "file"}), "has a path of 4324 bytes"},
		"implied directories": {buildTar(tar.Header{Name: strings.Repeat("d/", 300) + "file"}), "unpacks to more than"},
		"extended headers":    {buildTar(slices.Repeat([]tar.Header{largeHeader}, 6)...), "unpacks to more than"},
		"bytes after the end": {append(buildTar(), make([]byte, 3<<20)...), "unpacks to more than"},
	} {
		if err := extractTar(t.Context(), bytes.NewReader(test.archive), t.TempDir(), testLimit); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s: error = %v, expected %q", name, err, test.expected)
		}
	}
}

func TestTruncatedArchiveIsRefused(t *testing.T) {
	const markerBytes = 1024
	archive := parseEntries("a:1 " + strings.Repeat("b", 200) + ":512 c/ d")
	for byteCount := range len(archive) - markerBytes + 1 {
		if byteCount%512 < 3 && extractTar(t.Context(), bytes.NewReader(archive[:byteCount]), t.TempDir(), testLimit) == nil {
			t.Errorf("the first %d of %d bytes were extracted, expected an error", byteCount, len(archive))
		}
	}
	require.NoError(t, extractTar(t.Context(), bytes.NewReader(archive), t.TempDir(), testLimit))
	require.NoError(t, extractTar(t.Context(), bytes.NewReader(buildTar()), t.TempDir(), testLimit))
}
