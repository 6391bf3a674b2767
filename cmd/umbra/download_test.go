package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
)

const downloadedLineCount = 1_000_000

// downloadTest has the same content as the output "numbers" of the task "numbers", and as the artifact "numbers".
type downloadTest struct{ content []byte }

func testDownloads(t *testing.T) {
	var d downloadTest
	for number := range downloadedLineCount {
		d.content = fmt.Appendln(d.content, number+1)
	}
	arguments := strings.Fields("task submit --id numbers --wait --power 10W --duration 1m --deadline 1h --output numbers -- sh -c")
	if result := executeCommand(t, "", append(arguments, fmt.Sprint("seq ", downloadedLineCount, " > numbers"))...); result.exitCode != 0 {
		t.Fatalf("submit: %+v", result)
	}
	expectCommand(t, "artifact upload "+writeTestFile(t, "numbers", string(d.content)), 0)
	for kind, format := range map[string]string{"output": "task outputs numbers --output %s", "artifact": "artifact download numbers --output %s/numbers"} {
		t.Run("overlapping "+kind, func(t *testing.T) { d.testOverlap(t, format) })
		t.Run("damaged "+kind, func(t *testing.T) { d.testDamagedFile(t, format) })
	}
	t.Run("damaged stream", d.testDamagedStream)
}

func (d downloadTest) expectContent(t *testing.T, directory string) {
	t.Helper()
	if actual, err := os.ReadFile(filepath.Join(directory, "numbers")); !bytes.Equal(actual, d.content) {
		t.Errorf("the file has %d bytes that differ from the %d expected ones, error = %v", len(actual), len(d.content), err)
	}
}

func expectFileCount(t *testing.T, directory string, expected int) {
	t.Helper()
	if entries, err := os.ReadDir(directory); len(entries) != expected {
		t.Errorf("files = %v, error = %v, expected %d", entries, err, expected)
	}
}

func (d downloadTest) testOverlap(t *testing.T, format string) {
	directory := t.TempDir()
	var downloads sync.WaitGroup
	for range 6 {
		downloads.Go(func() {
			if result := executeCommand(t, "", strings.Fields(fmt.Sprintf(format, directory))...); result.exitCode != 0 {
				t.Errorf("download: %+v", result)
			}
			d.expectContent(t, directory)
		})
	}
	downloads.Wait()
	expectFileCount(t, directory, 1)
}

// testDamagedFile changes a downloaded file, but neither its size nor its modification time.
func (d downloadTest) testDamagedFile(t *testing.T, format string) {
	directory := t.TempDir()
	path := filepath.Join(directory, "numbers")
	expectCommand(t, fmt.Sprintf(format, directory), 0)
	info, err := os.Stat(path)
	if err == nil {
		err = os.WriteFile(path, make([]byte, len(d.content)), 0o600)
	}
	if err == nil {
		err = os.Chtimes(path, info.ModTime(), info.ModTime())
	}
	if err != nil {
		t.Fatal(err)
	}
	expectCommand(t, fmt.Sprintf(format, directory), 0)
	d.expectContent(t, directory)
}

// editedStream passes each piece of an output to editPiece.
type editedStream struct {
	grpc.ClientStream
	editPiece func(*umbrav1.ReadOutputsResponse) error
}

func (s editedStream) RecvMsg(message any) error {
	if err := s.ClientStream.RecvMsg(message); err != nil {
		return err
	}
	return s.editPiece(message.(*umbrav1.ReadOutputsResponse))
}

func downloadThrough(t *testing.T, edited editedStream, directory string) error {
	config, err := client.LoadConfig(os.Getenv("UMBRA_CONFIG"))
	if err != nil {
		t.Fatal(err)
	}
	intercept := func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (_ grpc.ClientStream, err error) {
		edited.ClientStream, err = open(ctx, description, connection, method, options...)
		return edited, err
	}
	connected, err := client.New(config, client.Options{Token: config.SelectToken("example"), DialOptions: []grpc.DialOption{grpc.WithStreamInterceptor(intercept)}})
	if err != nil {
		t.Fatal(err)
	}
	defer connected.Close()
	outputs, err := connected.ListOutputs(t.Context(), "", "numbers")
	if err != nil {
		t.Fatal(err)
	}
	return connected.DownloadOutputs(t.Context(), "", "numbers", outputs, directory, nil)
}

func damageFirstPiece(piece *umbrav1.ReadOutputsResponse) error {
	if piece.Offset == 0 {
		piece.Data[0]++
	}
	return nil
}

// leaveDamagedPartialFile ends a download after one wrong piece.
func leaveDamagedPartialFile(t *testing.T, directory string) {
	err := downloadThrough(t, editedStream{editPiece: func(piece *umbrav1.ReadOutputsResponse) error {
		if piece.Offset > 0 {
			return status.Error(codes.Canceled, "interrupted")
		}
		return damageFirstPiece(piece)
	}}, directory)
	if status.Code(err) != codes.Canceled {
		t.Fatalf("error = %v, expected the interruption", err)
	}
	expectFileCount(t, directory, 1)
}

func (d downloadTest) testDamagedStream(t *testing.T) {
	directory := t.TempDir()
	if err := downloadThrough(t, editedStream{editPiece: damageFirstPiece}, directory); status.Code(err) != codes.DataLoss {
		t.Errorf("error = %v, expected %s", err, codes.DataLoss)
	}
	expectFileCount(t, directory, 0)

	leaveDamagedPartialFile(t, directory)
	expectCommand(t, "task outputs numbers --output "+directory, 0)
	d.expectContent(t, directory)

	err := downloadThrough(t, editedStream{editPiece: func(piece *umbrav1.ReadOutputsResponse) error {
		if len(piece.Data) > 0 {
			return fmt.Errorf("%d bytes were sent for a file that is complete", len(piece.Data))
		}
		return nil
	}}, directory)
	if err != nil {
		t.Error(err)
	}
}
