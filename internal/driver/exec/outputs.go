package exec

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"unicode"

	"lukechampine.com/blake3"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/driver/jobapi"
)

const (
	maxOutputNameBytes = 255
	maxOutputCount     = 100_000
	// maxUncommittedCount bounds the outputs that the agent holds in memory for one checkpoint.
	maxUncommittedCount = 10_000
	// The outputs of a task may total its state_bytes, or minOutputQuota if larger.
	minOutputQuota = 1 << 30
)

var (
	errInvalidName = errors.New("invalid output name")
	errOutputLimit = errors.New("output limit exceeded")
)

// outputSet is the outputs directory of a job. An output is first spooled to the
// scratch directory. It is linked into the outputs directory only with a state
// from which the job can resume, or when the job exits with status 0, so no checkpoint holds a partial output, or
// one that is ahead of the state.
type outputSet struct {
	directory      string
	spoolDirectory string
	quotaBytes     int64
	spooledBytes   atomic.Int64

	mutex      sync.Mutex
	totalBytes int64
	totalCount int
	spooled    []*spooledOutput
	staged     []*umbrav1.Output // not yet taken by Pause
}

// spooledOutput is a complete file that is not yet an output.
type spooledOutput struct {
	*umbrav1.Output
	spoolPath string
	// isRepeat is set if the output exists with the same content.
	isRepeat bool
	// isDeclared is set for a file of Spec.OutputPaths, which commits only with the exit.
	isDeclared bool
}

func computeOutputQuota(stateBytes int64) int64 { return max(stateBytes, minOutputQuota) }

func openOutputSet(job driver.Job, stateBytes int64) (*outputSet, error) {
	s := &outputSet{
		directory:      filepath.Join(job.ResultDirectory, driver.OutputDirectoryName),
		spoolDirectory: job.ScratchDirectory, quotaBytes: computeOutputQuota(stateBytes),
	}
	if err := os.MkdirAll(s.directory, 0o700); err != nil {
		return nil, err
	}
	err := filepath.Walk(s.directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			s.totalBytes += info.Size()
			s.totalCount++
		}
		return err
	})
	return s, err
}

func validateOutputName(name string) error {
	if !fs.ValidPath(name) || name == "." || len(name) > maxOutputNameBytes || strings.ContainsFunc(name, unicode.IsControl) {
		return fmt.Errorf("%w %.300q: expected a relative UTF-8 path of at most %d bytes, without control characters or \"..\"",
			errInvalidName, name, maxOutputNameBytes)
	}
	return nil
}

// spoolOutput copies content to a scratch file, for a later call of stageSpooled.
func (s *outputSet) spoolOutput(ctx context.Context, name string, content io.Reader, isDeclared bool) error {
	if err := validateOutputName(name); err != nil {
		return err
	}
	file, err := os.CreateTemp(s.spoolDirectory, "output")
	if err != nil {
		return err
	}
	output := &spooledOutput{Output: &umbrav1.Output{Name: name}, spoolPath: file.Name(), isDeclared: isDeclared}
	output.Digest, err = computeDigest(io.TeeReader(content, &spoolWriter{ctx, s, output, file}))
	err = errors.Join(err, file.Close())
	if err == nil {
		err = s.detectRepeat(output)
	}
	if err == nil && !output.isRepeat {
		err = s.addSpooled(output)
	}
	if err != nil || output.isRepeat {
		s.discardSpooled(output)
	}
	return err
}

func (s *outputSet) addSpooled(output *spooledOutput) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.spooled)+len(s.staged) >= maxUncommittedCount {
		return fmt.Errorf("%w: more than %d outputs in one checkpoint", errOutputLimit, maxUncommittedCount)
	}
	s.spooled = append(s.spooled, output)
	return nil
}

// spoolWriter bounds the bytes of all spooled files together.
type spoolWriter struct {
	ctx    context.Context
	set    *outputSet
	output *spooledOutput
	file   *os.File
}

func (w *spoolWriter) Write(data []byte) (int, error) {
	w.output.SizeBytes += int64(len(data))
	if w.set.spooledBytes.Add(int64(len(data))) > w.set.quotaBytes {
		return 0, fmt.Errorf("%w: more than %d bytes", errOutputLimit, w.set.quotaBytes)
	}
	if w.ctx.Err() != nil {
		return 0, context.Cause(w.ctx)
	}
	return w.file.Write(data)
}

func computeDigest(content io.Reader) (string, error) {
	hasher := blake3.New(32, nil)
	_, err := io.Copy(hasher, content)
	return hex.EncodeToString(hasher.Sum(nil)), err
}

// detectRepeat compares output with the existing one of its name, if any. A job
// that resumes repeats whatever it staged but had not yet recorded in its state.
func (s *outputSet) detectRepeat(output *spooledOutput) error {
	existing, err := os.Open(filepath.Join(s.directory, output.Name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var digest string
	if err == nil {
		defer existing.Close()
		digest, err = computeDigest(existing)
	}
	switch {
	case errors.Is(err, syscall.EISDIR), errors.Is(err, syscall.ENOTDIR):
		return fmt.Errorf("%w: a name cannot be both a file and a directory", errInvalidName)
	case err == nil && digest != output.Digest:
		return jobapi.ErrOutputConflict
	}
	output.isRepeat = err == nil
	return err
}

func (s *outputSet) discardSpooled(outputs ...*spooledOutput) {
	for _, output := range outputs {
		os.Remove(output.spoolPath)
		s.spooledBytes.Add(-output.SizeBytes)
	}
}

// stageSpooled stages all the spooled outputs or, after an error, none of them.
// The declared ones, which are the last to be spooled, wait unless hasExited is set.
func (s *outputSet) stageSpooled(hasExited bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count := slices.IndexFunc(s.spooled, func(output *spooledOutput) bool { return output.isDeclared && !hasExited })
	if count < 0 {
		count = len(s.spooled)
	}
	outputs := s.spooled[:count]
	s.spooled = s.spooled[count:]
	defer s.discardSpooled(outputs...)
	var added []*umbrav1.Output
	var addedBytes int64
	for _, output := range outputs {
		err := s.linkOutput(output)
		if err == nil && !output.isRepeat {
			added, addedBytes = append(added, output.Output), addedBytes+output.SizeBytes
			err = s.checkLimits(len(added), addedBytes)
		}
		if err != nil {
			for _, undone := range added {
				os.Remove(filepath.Join(s.directory, undone.Name))
			}
			return fmt.Errorf("output %q: %w", output.Name, err)
		}
	}
	s.staged = append(s.staged, added...)
	s.totalCount += len(added)
	s.totalBytes += addedBytes
	return nil
}

// linkOutput gives a spool file its name, unless it is a repeat.
func (s *outputSet) linkOutput(output *spooledOutput) error {
	target := filepath.Join(s.directory, output.Name)
	err := os.MkdirAll(filepath.Dir(target), 0o700)
	if err == nil {
		err = os.Link(output.spoolPath, target)
	}
	if errors.Is(err, fs.ErrExist) || errors.Is(err, syscall.ENOTDIR) { // staged since it was spooled
		return s.detectRepeat(output)
	}
	return err
}

func (s *outputSet) checkLimits(addedCount int, addedBytes int64) error {
	switch {
	case s.totalBytes+addedBytes > s.quotaBytes:
		return fmt.Errorf("%w: more than %d bytes in all", errOutputLimit, s.quotaBytes)
	case s.totalCount+addedCount > maxOutputCount:
		return fmt.Errorf("%w: more than %d outputs", errOutputLimit, maxOutputCount)
	}
	return nil
}

// isEmpty reports whether no output is staged or committed.
func (s *outputSet) isEmpty() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.totalCount == 0
}

func (s *outputSet) takeStaged() []*umbrav1.Output {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	staged := s.staged
	s.staged = nil
	return staged
}

// spoolDeclared spools the files at or below paths of the state directory. A
// symlink counts as its target if that is a file inside the directory. It
// skips what it cannot read, and returns the first such error.
func (s *outputSet) spoolDeclared(ctx context.Context, stateDirectory string, paths []string) error {
	root, err := os.OpenRoot(stateDirectory)
	if err != nil {
		return err
	}
	defer root.Close()
	var firstSkipped error
	visit := func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			err = s.spoolFile(ctx, stateView{root}, name)
		}
		if driver.IsExhaustion(err) || errors.Is(err, errOutputLimit) || ctx.Err() != nil {
			return cmp.Or(err, context.Cause(ctx))
		}
		firstSkipped = cmp.Or(firstSkipped, err)
		return nil
	}
	for _, declared := range paths {
		if err := fs.WalkDir(stateView{root}, path.Clean(declared), visit); err != nil {
			return err
		}
	}
	return firstSkipped
}

func (s *outputSet) spoolFile(ctx context.Context, state stateView, name string) error {
	info, err := state.Stat(name)
	if err != nil {
		return err
	}
	if !info.Mode().IsRegular() {
		return fmt.Errorf("%q is not a regular file", name)
	}
	file, err := state.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := s.spoolOutput(ctx, name, file, true); err != nil {
		return fmt.Errorf("output %.300q: %w", name, err)
	}
	return nil
}
