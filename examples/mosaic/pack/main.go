// Command pack writes an image archive that holds one static program as /bin/NAME, for those who have no docker.
//
//	pack PROGRAM ARCHIVE
package main

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"log"
	"os"
	"path/filepath"

	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
)

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: pack PROGRAM ARCHIVE")
	}
	if err := packProgram(os.Args[1], os.Args[2]); err != nil {
		log.Fatal(err)
	}
}

func packProgram(programPath, archivePath string) error {
	program, err := os.ReadFile(programPath)
	if err != nil {
		return err
	}
	var files bytes.Buffer
	writer := tar.NewWriter(&files)
	headerErr := writer.WriteHeader(&tar.Header{Name: "bin/" + filepath.Base(programPath), Mode: 0o755, Size: int64(len(program))})
	_, writeErr := writer.Write(program)
	if err := errors.Join(headerErr, writeErr, writer.Close()); err != nil {
		return err
	}
	layer, err := tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(files.Bytes())), nil })
	if err != nil {
		return err
	}
	image, err := mutate.AppendLayers(empty.Image, layer)
	if err != nil {
		return err
	}
	return tarball.WriteToFile(archivePath, name.MustParseReference("example/program"), image)
}
