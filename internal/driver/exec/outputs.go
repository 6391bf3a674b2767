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

	"golang.org/x/sys/unix"
	"lukechampine.com/blake3"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/driver/jobapi"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox"
)

const (
	maxOutputNameBytes = 255
	maxOutputCount     = 100_000
	// maxUncommittedCount bounds the outputs that the agent holds in memory for one checkpoint.
	maxUncommittedCount = 10_000
	// The outputs of a task may total its state_bytes, or minOutputQuota if larger.
	minOutputQuota = 1 << 30
	// Each directory after the first freeDirectoryCount counts as directoryBytes of that quota.
	freeDirectoryCount = 1000
	directoryBytes     = 4 << 10
)

var (
	errInvalidName      = errors.New("invalid output name")
	errOutputLimit      = errors.New("output limit exceeded")
	errFileAndDirectory = fmt.Errorf("%w: a name cannot be both a file and a directory", errInvalidName)
)

// outputSet is the outputs directory of a job. An output is spooled to the scratch directory, and is staged
// by a hard link, so the outputs directory holds only complete files. The agent decides which of them a version holds.
type outputSet struct {
	directory      string
	spoolDirectory string
	quotaBytes     int64
	spooledBytes   atomic.Int64
	// account is nil without a sandbox.
	account *sandbox.ServiceAccount
	// isJobAlive is set if the job may yet use the files that stageDeclared finds.
	isJobAlive bool
	// skipsLargeFiles makes stageDeclared omit a file that exceeds the rest of the quota, and continue.
	skipsLargeFiles bool

	mutex          sync.Mutex
	totalBytes     int64
	totalCount     int
	directoryCount int64
	staged         []*umbrav1.Output // not yet taken by Pause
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
	err := filepath.Walk(s.directory, func(name string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			s.totalBytes += info.Size()
			s.totalCount++
		} else if err == nil && name != s.directory {
			s.directoryCount++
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

// stageOutput stages content under name, unless that output exists with the same content. An error affects no other output.
func (s *outputSet) stageOutput(ctx context.Context, name string, content io.Reader) (*umbrav1.Output, error) {
	if err := validateOutputName(name); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(s.spoolDirectory, "output")
	if err != nil {
		return nil, err
	}
	defer os.Remove(file.Name())
	output, err := s.copyContent(ctx, name, file, content)
	if err := errors.Join(err, file.Close()); err != nil {
		return output, err
	}
	return output, s.addOutput(file.Name(), output)
}

// copyContent copies content to destination within the quota, and describes it as the output with the given name.
func (s *outputSet) copyContent(ctx context.Context, name string, destination io.Writer, content io.Reader) (output *umbrav1.Output, err error) {
	output = &umbrav1.Output{Name: name}
	defer func() { s.spooledBytes.Add(-output.SizeBytes) }()
	output.Digest, err = s.copyWithDigest(&spoolWriter{ctx, s, output, destination}, content)
	return output, err
}

// addOutput stages the file at path as output, unless that exists with the same content.
func (s *outputSet) addOutput(path string, output *umbrav1.Output) error {
	err := s.linkFile(path, output)
	if errors.Is(err, fs.ErrExist) {
		return s.compareWithExisting(output)
	}
	return err
}

// linkFile gives the file at sourcePath the name of output. Its error is fs.ErrExist if the name, or a directory of it, is taken.
func (s *outputSet) linkFile(sourcePath string, output *umbrav1.Output) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	target := filepath.Join(s.directory, output.Name)
	switch _, err := os.Lstat(target); {
	case err == nil, errors.Is(err, syscall.ENOTDIR):
		return fs.ErrExist
	case !errors.Is(err, fs.ErrNotExist):
		return err
	case s.totalCount >= maxOutputCount:
		return fmt.Errorf("%w: more than %d outputs", errOutputLimit, maxOutputCount)
	case len(s.staged) >= maxUncommittedCount:
		return fmt.Errorf("%w: more than %d outputs in one checkpoint", errOutputLimit, maxUncommittedCount)
	}
	createLink := func() error {
		return os.NewSyscallError("linkat", unix.Linkat(unix.AT_FDCWD, sourcePath, unix.AT_FDCWD, target, unix.AT_SYMLINK_FOLLOW))
	}
	if err := s.createInDirectory(path.Dir(output.Name), output.SizeBytes, createLink); err != nil {
		return err
	}
	s.staged = append(s.staged, output)
	s.totalCount++
	return nil
}

func (s *outputSet) addEmptyDirectory(name string) error {
	if err := validateOutputName(name); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := s.createInDirectory(name, 0, func() error { return nil })
	if errors.Is(err, syscall.ENOTDIR) {
		return fmt.Errorf("output %q: %w", name, errFileAndDirectory)
	}
	return err
}

// createInDirectory creates the named directory with its parents, and calls create. It charges the
// new directories and sizeBytes to the quota. The caller holds the mutex.
func (s *outputSet) createInDirectory(name string, sizeBytes int64, create func() error) error {
	directory := filepath.Join(s.directory, name)
	var missing []string
	for parent := directory; parent != s.directory; parent = filepath.Dir(parent) {
		if _, err := os.Lstat(parent); !errors.Is(err, fs.ErrNotExist) {
			break
		}
		missing = append(missing, parent)
	}
	directoryCount := s.directoryCount + int64(len(missing))
	if sizeBytes > s.computeFreeBytes(directoryCount) {
		return fmt.Errorf("%w: more than %d bytes in all, with %d directories", errOutputLimit, s.quotaBytes, directoryCount)
	}
	err := os.MkdirAll(directory, 0o700)
	if err == nil {
		err = create()
	}
	if err != nil {
		for _, created := range missing {
			os.Remove(created) // An empty directory would take the name of a later output.
		}
		return err
	}
	s.directoryCount, s.totalBytes = directoryCount, s.totalBytes+sizeBytes
	return nil
}

// computeFreeBytes returns the rest of the quota with directoryCount directories. The caller holds the mutex.
func (s *outputSet) computeFreeBytes(directoryCount int64) int64 {
	return s.quotaBytes - s.totalBytes - max(0, directoryCount-freeDirectoryCount)*directoryBytes
}

func (s *outputSet) getFreeBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.computeFreeBytes(s.directoryCount)
}

// spoolWriter bounds the bytes of all spooled files together.
type spoolWriter struct {
	ctx         context.Context
	set         *outputSet
	output      *umbrav1.Output
	destination io.Writer
}

func (w *spoolWriter) Write(data []byte) (int, error) {
	w.output.SizeBytes += int64(len(data))
	if w.set.spooledBytes.Add(int64(len(data))) > w.set.quotaBytes {
		return 0, fmt.Errorf("%w: more than %d bytes", errOutputLimit, w.set.quotaBytes)
	}
	if w.ctx.Err() != nil {
		return 0, context.Cause(w.ctx)
	}
	return w.destination.Write(data)
}

// chargedWriter charges each write to account.
type chargedWriter struct {
	account     *sandbox.ServiceAccount
	destination io.Writer
}

func (w chargedWriter) Write(data []byte) (byteCount int, err error) {
	w.account.Wait(len(data))
	w.account.Charge(func() { byteCount, err = w.destination.Write(data) })
	return byteCount, err
}

func (s *outputSet) copyWithDigest(destination io.Writer, content io.Reader) (digest string, _ error) {
	hasher := blake3.New(32, nil)
	_, err := io.Copy(chargedWriter{s.account, io.MultiWriter(destination, hasher)}, content)
	return hex.EncodeToString(hasher.Sum(nil)), err
}

// compareWithExisting returns an error unless output repeats the existing one of its name. A job
// that resumes repeats whatever it staged but had not yet recorded in its state.
func (s *outputSet) compareWithExisting(output *umbrav1.Output) error {
	existing, err := os.Open(filepath.Join(s.directory, output.Name))
	var digest string
	if err == nil {
		defer existing.Close()
		digest, err = s.copyWithDigest(io.Discard, existing)
	}
	switch {
	case errors.Is(err, syscall.EISDIR), errors.Is(err, syscall.ENOTDIR):
		return errFileAndDirectory
	case err == nil && digest != output.Digest:
		return jobapi.ErrOutputConflict
	}
	return err
}

func (s *outputSet) takeStaged() []*umbrav1.Output {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	staged := s.staged
	s.staged = nil
	return staged
}

// stageDeclared stages and returns the files at or below the matches of paths in the state directory, and creates their
// empty directories. A symlink counts as its target if that is inside the directory. It
// skips what it cannot read, and returns the first such error.
func (s *outputSet) stageDeclared(ctx context.Context, stateDirectory string, paths []string) (outputs []*umbrav1.Output, _ error) {
	root, err := os.OpenRoot(stateDirectory)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	var firstSkipped error
	isVisited := map[string]bool{}
	visit := func(name string, info fs.FileInfo, err error) error {
		switch {
		case err != nil, isVisited[name], name == ".":
		case info.IsDir():
			err = s.addEmptyDirectory(name)
		case s.skipsLargeFiles && info.Size() > s.getFreeBytes():
		default:
			var output *umbrav1.Output
			if output, err = s.stageFile(ctx, stateView{root}, name, info); err == nil {
				outputs = append(outputs, output)
			}
		}
		isVisited[name] = true
		if driver.IsExhaustion(err) || errors.Is(err, errOutputLimit) || ctx.Err() != nil {
			return cmp.Or(err, context.Cause(ctx))
		}
		if firstSkipped = cmp.Or(firstSkipped, err); len(isVisited) > maxOutputCount { // Symlinks can multiply one error without bound.
			return firstSkipped
		}
		return nil
	}
	for _, declared := range paths {
		matches, err := expandPattern(stateView{root}, path.Clean(declared))
		for index := 0; err == nil && index < len(matches); index++ {
			err = walkLeaves(stateView{root}, matches[index], nil, visit)
		}
		if err != nil {
			return outputs, err
		}
	}
	return outputs, firstSkipped
}

// walkLeaves calls visit for each file, empty directory and error at or below name, until visit
// returns an error. It follows symlinks, so it needs the directories above name to detect a cycle.
func walkLeaves(state stateView, name string, ancestors []fs.FileInfo, visit func(string, fs.FileInfo, error) error) error {
	info, err := state.Stat(name)
	switch {
	case err != nil || !info.IsDir():
		return visit(name, info, err)
	case len(name) > maxOutputNameBytes:
		return visit(name, info, validateOutputName(name))
	case slices.ContainsFunc(ancestors, func(ancestor fs.FileInfo) bool { return os.SameFile(ancestor, info) }):
		return visit(name, info, fmt.Errorf("%q leads to a directory that contains it", name))
	}
	children, err := fs.ReadDir(state, name)
	if err != nil || len(children) == 0 {
		return visit(name, info, err)
	}
	for _, child := range children {
		if err := walkLeaves(state, path.Join(name, child.Name()), append(ancestors, info), visit); err != nil {
			return err
		}
	}
	return nil
}

func (s *outputSet) stageFile(ctx context.Context, state stateView, name string, info fs.FileInfo) (*umbrav1.Output, error) {
	if !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%q is not a regular file", name)
	}
	file, err := state.openFile(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var output *umbrav1.Output
	if info.Sys().(*syscall.Stat_t).Nlink == 1 && !s.isJobAlive {
		output, err = s.adoptFile(ctx, name, file)
	} else { // An output shares no inode with another, or with a job that can continue.
		output, err = s.stageOutput(ctx, name, file)
	}
	if err != nil {
		return nil, fmt.Errorf("output %.300q: %w", name, err)
	}
	return output, nil
}

// adoptFile is stageOutput without a copy, for a file that no process can write any more.
func (s *outputSet) adoptFile(ctx context.Context, name string, file *os.File) (*umbrav1.Output, error) {
	if err := validateOutputName(name); err != nil {
		return nil, err
	}
	output, err := s.copyContent(ctx, name, io.Discard, file)
	if err == nil {
		err = file.Chmod(0o600) // as a spool file has
	}
	if err != nil {
		return nil, err
	}
	return output, s.addOutput(fmt.Sprint("/proc/self/fd/", file.Fd()), output)
}
