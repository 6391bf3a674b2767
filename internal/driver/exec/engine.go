package exec

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"lukechampine.com/blake3"

	"github.com/kobalt-orbital/umbra/internal/base/durable"
	"github.com/kobalt-orbital/umbra/internal/driver/gvisor"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	// keptExecutableCount is for how many versions of Umbra, the present one included, a cell restores images.
	keptExecutableCount = 4
	engineProbeTimeout  = time.Minute
	maxProbeInterval    = 30 * time.Second
	probeLimitBytes     = 64 << 20
)

var (
	errTrialFailed = errors.New("the trial of the engine failed")

	// summarizedPaths match the files whose names and sizes stand for the host's system directories.
	summarizedPaths = []string{"/usr/bin/*", "/usr/local/bin/*", "/usr/lib/*.so*", "/usr/lib64/*.so*", "/usr/lib/*-linux-*/*.so*"}
	featuresPattern = regexp.MustCompile(`(?m)^(?:flags|Features)\s*:(.*)$`)
)

// engine is this host's installation of gVisor.
type engine struct {
	*ledgerpb.Engine
	path string
	// executableDirectory has a file for each of Executables.
	executableDirectory   string
	computeRestoreTimeout func(memoryBytes int64) time.Duration
}

// computeRestoreTimeout allows a minute, and a second for each 50 MB. The engine never returns from the restore of some images.
func computeRestoreTimeout(memoryBytes int64) time.Duration {
	return time.Minute + time.Duration(memoryBytes/50e6)*time.Second
}

// probeEngine saves and restores a trial job. Its error says why this host cannot run jobs in process mode.
func probeEngine(ctx context.Context, config Config) (*engine, error) {
	switch {
	case config.EngineDirectory == "":
		return nil, errors.New("the agent runs with --disable-process-mode")
	case config.AllowNetwork:
		return nil, errors.New("the agent runs with --allow-network, and an image cannot hold the host's sockets")
	}
	installed, err := gvisor.Find()
	if err != nil {
		return nil, err
	}
	e := &engine{Engine: &ledgerpb.Engine{Version: installed.Version}, path: installed.Path, executableDirectory: config.EngineDirectory, computeRestoreTimeout: computeRestoreTimeout}
	if err := e.keepExecutable(); err != nil {
		return nil, fmt.Errorf("%w: keep a copy of the agent's binary: %w", errTrialFailed, err)
	}
	output, err := e.runTrialJob(ctx)
	if err != nil {
		return nil, fmt.Errorf("%w: save and restore a job with %s: %w", errTrialFailed, e.path, err)
	}
	features := featuresPattern.FindStringSubmatch(output)
	if features == nil {
		return nil, fmt.Errorf("a restored trial job printed %.200q, expected /proc/cpuinfo", output)
	}
	// Like a feature of the CPU, the patches are required of a target only if the source has them.
	e.CpuFeatures = slices.Sorted(slices.Values(append(strings.Fields(features[1]), installed.PatchLevels...)))
	e.SystemDigest = computeSystemDigest()
	e.Id = computeShortDigest(fmt.Append(nil, e.Version, e.SystemDigest, e.CpuFeatures, e.Executables[0]))
	return e, nil
}

func computeShortDigest(content []byte) uint64 {
	digest := blake3.Sum256(content)
	return binary.BigEndian.Uint64(digest[:])
}

// computeSystemDigest is cheap and approximate. It guides placement, and a restore compares the files that an image uses.
func computeSystemDigest() uint64 {
	var summary []byte
	for _, pattern := range summarizedPaths {
		paths, _ := filepath.Glob(pattern) // fails only for a malformed pattern
		for _, path := range paths {
			if info, err := os.Lstat(path); err == nil {
				summary = fmt.Appendln(summary, path, info.Size())
			}
		}
	}
	return computeShortDigest(summary)
}

func (e *engine) getExecutablePath(digest uint64) string {
	return filepath.Join(e.executableDirectory, fmt.Sprintf("umbra-%016x", digest))
}

// keepExecutable adds the running binary to the directory, and sets Executables. Each
// image includes a process of the binary that started its job, and must outlast an upgrade.
func (e *engine) keepExecutable() error {
	const runningPath = "/proc/self/exe"
	own, err := getFileDigest(runningPath)
	if err != nil {
		return err
	}
	path := e.getExecutablePath(own)
	if kept, _ := getFileDigest(path); kept != own {
		os.Remove(path)
		if err := errors.Join(os.MkdirAll(e.executableDirectory, 0o700), linkOrCopy(runningPath, path)); err != nil {
			return err
		}
	}
	// A link shares its times with the installed binary, so the order of use is in a file of its own.
	listPath := filepath.Join(e.executableDirectory, "executables")
	list, _ := os.ReadFile(listPath)
	e.Executables = []uint64{own}
	for line := range strings.Lines(string(list)) {
		var digest uint64
		if _, err := fmt.Sscanf(line, "%x", &digest); err != nil || digest == own {
			continue
		}
		if kept, _ := getFileDigest(e.getExecutablePath(digest)); kept == digest && len(e.Executables) < keptExecutableCount {
			e.Executables = append(e.Executables, digest)
		} else {
			os.Remove(e.getExecutablePath(digest))
		}
	}
	list = nil
	for _, digest := range e.Executables {
		list = fmt.Appendf(list, "%x\n", digest)
	}
	return durable.WriteFile(listPath, list, 0o600)
}

func linkOrCopy(sourcePath, path string) error {
	if resolved, err := filepath.EvalSymlinks(sourcePath); err == nil && os.Link(resolved, path) == nil {
		return nil
	}
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, source)
	return errors.Join(err, file.Chmod(0o755), file.Sync(), file.Close())
}

// runTrialJob saves a job that waits for a file, restores it where that exists, and returns what it then prints.
func (e *engine) runTrialJob(ctx context.Context) (output string, err error) {
	directory := filepath.Join(e.executableDirectory, "probe")
	defer os.RemoveAll(directory)
	if err := os.RemoveAll(directory); err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(ctx, engineProbeTimeout)
	defer cancel()
	for _, isRestored := range []bool{false, true} {
		output, err = e.runTrialInstance(ctx, directory, isRestored)
		if err != nil {
			return "", errors.Join(err, context.Cause(ctx))
		}
	}
	return output, nil
}

func (e *engine) runTrialInstance(ctx context.Context, directory string, isRestored bool) (string, error) {
	spec := sandbox.Spec{
		Command:     []string{"/bin/sh", "-c", "echo; until [ -e restored ]; do /bin/sleep 0.01; done; exec /bin/cat /proc/cpuinfo"},
		MemoryBytes: probeLimitBytes, StorageBytes: probeLimitBytes, GetLeaseExpiry: func() time.Time { return time.Now().Add(engineProbeTimeout) },
	}
	image, err := e.openImage(directory, filepath.Join(directory, "scratch"), nil, &spec)
	if err != nil {
		return "", err
	}
	output, outputWriter, err := os.Pipe()
	if err != nil {
		return "", err
	}
	defer output.Close()
	spec.Engine.Notifications = outputWriter
	trial, err := sandbox.Start(ctx, spec, outputWriter, outputWriter)
	outputWriter.Close()
	if err != nil {
		return "", err
	}
	defer trial.Kill()
	defer context.AfterFunc(ctx, trial.Kill)()
	trial.SetShare(1)
	var text []byte
	if isRestored {
		err = os.WriteFile(filepath.Join(spec.StateDirectory, "restored"), nil, 0o644)
		text, _ = io.ReadAll(output) // The exit says more.
		trial.Wait()
	} else {
		_, _ = output.Read(make([]byte, 1))
		err = trial.Pause(ctx)
		err = errors.Join(err, image.save(ctx, trial))
	}
	if trial.HasFailed() {
		return "", fmt.Errorf("it exited with status %d: %s", trial.Wait().Code, trial.Wait().Failure)
	}
	return string(text), err
}
