package wal

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/kobalt-orbital/umbra/internal/harness/simulation/world"
)

const testSegmentBytes = 200

func openLog(fs vfs.FS) (*Log, []string, error) {
	var values []string
	log, err := Open(fs, "/data/log", testSegmentBytes, func(_ uint8, payload []byte, _ Location) error {
		value := &wrapperspb.StringValue{}
		err := proto.Unmarshal(payload, value)
		values = append(values, value.Value)
		return err
	})
	return log, values, err
}

func appendValues(log *Log, values ...string) ([]Location, error) {
	var records []Record
	for _, value := range values {
		records = append(records, Record{Type: 1, Payload: wrapperspb.String(value)})
	}
	return log.Append(records)
}

// writeLog writes count values in one frame each, over several segments.
func writeLog(t testing.TB, fs vfs.FS, count int) (log *Log, values []string, locations []Location) {
	log, _, err := openLog(fs)
	for i := 0; i < count && err == nil; i++ {
		values = append(values, fmt.Sprint("value-", i))
		var appended []Location
		appended, err = appendValues(log, values[i])
		locations = append(locations, appended...)
	}
	if err != nil {
		t.Fatal(err)
	}
	return log, values, locations
}

func TestPowerLossKeepsAcknowledgedFramesWhole(t *testing.T) {
	for seed := range uint64(300) {
		w := world.New(seed, nil)
		disk := world.NewDisk(w)
		var acknowledged, interrupted []string
		for round := range 8 {
			log, values, err := openLog(disk)
			if err != nil || !slices.Equal(values, acknowledged) && !slices.Equal(values, slices.Concat(acknowledged, interrupted)) {
				t.Fatalf("seed %d: Open = %q, %v; expected %q, optionally followed by %q", seed, values, err, acknowledged, interrupted)
			}
			acknowledged = values
			for disk.FailAfter(w.Random.IntN(30)); err == nil; {
				interrupted = []string{fmt.Sprint(round, "-", len(acknowledged)), strings.Repeat("x", w.Random.IntN(100))}
				if disk.IsFull = w.DrawPercent(10); disk.IsFull {
					_, _ = appendValues(log, interrupted...) // fails, and is retried below
					disk.IsFull = false
				}
				if _, err = appendValues(log, interrupted...); err == nil {
					acknowledged = append(acknowledged, interrupted...)
				}
			}
			if w.DrawPercent(70) {
				disk.LosePower()
			}
			disk.Restart()
		}
	}
}

func TestPowerLossDuringReuseKeepsTheLastFrames(t *testing.T) {
	for seed := range uint64(300) {
		w := world.New(seed, nil)
		disk := world.NewDisk(w)
		var written []string
		for range 8 {
			log, values, err := openLog(disk)
			if len(written) > 0 && !slices.Contains(values, written[len(written)-1]) {
				written = written[:len(written)-1] // The interrupted append may be missing.
			}
			if err != nil || len(values) < min(1, len(written)) || !slices.Equal(values, written[max(0, len(written)-len(values)):]) {
				t.Fatalf("seed %d: Open = %q, %v; expected a suffix of %q", seed, values, err, written)
			}
			for disk.FailAfter(w.Random.IntN(100)); err == nil; {
				written = append(written, fmt.Sprintf("%020d", len(written)))
				if _, err = appendValues(log, written[len(written)-1]); err == nil {
					_ = log.RemoveSegmentsBefore(log.lastSegment) // After a failure, the next append fails too.
				}
			}
			if w.DrawPercent(70) {
				disk.LosePower()
			}
			disk.Restart()
		}
	}
}

// TestTornFrameOverAnObsoleteOneIsDiscarded keeps only a frame's header, before an old record of the same length.
func TestTornFrameOverAnObsoleteOneIsDiscarded(t *testing.T) {
	fs := vfs.NewMem()
	log, _, _ := writeLog(t, fs, 10)
	obsolete, err := log.readSegment(1, unknownLength)
	err = errors.Join(err, log.RemoveSegmentsBefore(2), log.Close())
	locations, appendErr := appendValues(log, "value-x")
	if err := errors.Join(err, appendErr); err != nil || len(log.sparePaths) > 0 {
		t.Fatalf("error = %v with %d spare files, expected neither", err, len(log.sparePaths))
	}
	segment, err := fs.UnsafeGetFileDataBuffer(log.getPath(log.lastSegment))
	if err != nil || !strings.Contains(string(segment), "value-1") {
		t.Fatalf("the last segment is %q, error %v; expected it to reuse the first", segment, err)
	}
	copy(segment[locations[0].Offset:], obsolete[locations[0].Offset:])

	if _, values, err := openLog(fs); err != nil || values[len(values)-1] != "value-9" {
		t.Errorf("Open = %q, %v; expected value-9 last", values, err)
	}
}

func TestFlippedBitIsCorruptionExceptInLastFrame(t *testing.T) {
	fs := vfs.NewMem()
	log, expected, locations := writeLog(t, fs, 20)
	last := locations[len(locations)-1]
	for sequence := log.firstSegment; sequence <= log.lastSegment; sequence++ {
		segment, err := fs.UnsafeGetFileDataBuffer(log.getPath(sequence))
		if err != nil {
			t.Fatal(err)
		}
		for offset := range segment {
			segment[offset] ^= 0x10
			_, values, err := openLog(fs)
			segment[offset] ^= 0x10
			if sequence < last.Segment || int64(offset) < last.Offset-frameHeaderBytes {
				if !errors.Is(err, ErrCorrupt) {
					t.Fatalf("segment %d offset %d: error = %v, expected %v", sequence, offset, err, ErrCorrupt)
				}
			} else if err != nil || len(values) < len(expected)-1 || !slices.Equal(values, expected[:len(values)]) {
				t.Fatalf("segment %d offset %d: Open = %q, %v; expected at most the last value to be missing", sequence, offset, values, err)
			}
		}
	}
}

func TestMissingSegmentIsCorruption(t *testing.T) {
	fs := vfs.NewMem()
	log, _, _ := writeLog(t, fs, 20)
	if err := fs.Remove(log.getPath(2)); err != nil {
		t.Fatal(err)
	}
	if _, _, err := openLog(fs); !errors.Is(err, ErrCorrupt) {
		t.Errorf("Open error = %v, expected %v", err, ErrCorrupt)
	}
}

func TestRemoveSegmentsKeepsLaterRecordsReadable(t *testing.T) {
	fs := vfs.NewMem()
	log, expected, locations := writeLog(t, fs, 20)
	firstKept := slices.IndexFunc(locations, func(location Location) bool { return location.Segment == 3 })
	value := &wrapperspb.StringValue{}
	decodeValue := func(_ uint8, payload []byte, _ Location) error { return proto.Unmarshal(payload, value) }
	err := errors.Join(log.RemoveSegmentsBefore(3), log.ReadRecords(locations[firstKept:firstKept+2], decodeValue))
	if err != nil || value.Value != expected[firstKept+1] {
		t.Errorf("last value of ReadRecords = %q, %v; expected %q", value.Value, err, expected[firstKept+1])
	}
	if _, values, err := openLog(fs); err != nil || !slices.Equal(values, expected[firstKept:]) {
		t.Errorf("Open = %q, %v; expected %q", values, err, expected[firstKept:])
	}
}

// FuzzOpen checks that arbitrary segment contents yield records or an error, and that
// a log which opens also accepts and returns a new record.
func FuzzOpen(f *testing.F) {
	fs := vfs.NewMem()
	log, _, _ := writeLog(f, fs, 3)
	segment, _ := fs.UnsafeGetFileDataBuffer(log.getPath(1))
	f.Add(segment)
	f.Fuzz(func(t *testing.T, segment []byte) {
		fs := vfs.NewMem()
		log, _, _ := writeLog(t, fs, 0)
		file, _ := fs.Create(log.getPath(1), vfs.WriteCategoryUnspecified)
		_, _ = file.WriteAt(segment, 0)
		log, before, err := openLog(fs)
		if err != nil {
			return
		}
		_, appendErr := appendValues(log, "new")
		if _, after, err := openLog(fs); err != nil || appendErr != nil || !slices.Equal(after, append(before, "new")) {
			t.Errorf("Open = %q, %v after Append error %v; expected %q and the new value", after, err, appendErr, before)
		}
	})
}

func BenchmarkAppend(b *testing.B) {
	for _, size := range []int{512, 4 << 10, 256 << 10} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			log, err := Open(vfs.Default, b.TempDir(), 32<<20, nil)
			value := strings.Repeat("x", size)
			b.SetBytes(int64(size))
			for err == nil && b.Loop() {
				_, err = appendValues(log, value)
			}
			if err := errors.Join(err, log.Close()); err != nil {
				b.Fatal(err)
			}
		})
	}
}
