package exec

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
	"lukechampine.com/blake3"

	"github.com/kobalt-orbital/umbra/internal/base/filetree"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/driver/gvisor"
	"github.com/kobalt-orbital/umbra/internal/driver/pagestore"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox"
	"github.com/kobalt-orbital/umbra/internal/ledger"
)

const (
	mailboxDirectoryName = "mailbox"
	pagesDirectoryName   = "pages"
	restoreDirectoryName = "restore"
	manifestFileName     = "manifest.json"
	// Only an encrypted image has the second version.
	imageFormatVersion          = 1
	encryptedImageFormatVersion = 2
	// A job whose memory has grown by less than minGrowthBytes has its new pages written during its pause.
	minGrowthBytes      = 128 << 20
	pageBufferBytes     = 1 << 20
	minLargeExtentBytes = 16 << 20
	// exhaustionProbeBytes exceeds a block of the file system.
	exhaustionProbeBytes = 64 << 10
)

// errImageRejected marks an image that this host cannot restore.
var errImageRejected = errors.New("the image cannot be restored")

// imageManifest is what an image requires of the host that restores it. The engine itself checks the CPU.
type imageManifest struct {
	FormatVersion int    `json:"format_version"`
	EngineVersion string `json:"engine_version"`
	// Executable is the digest of the binary at sandbox.ExecutablePath.
	Executable uint64 `json:"executable"`
	// SystemFiles has the digest of each file of the host that the job has open or mapped. The image has none of their content.
	SystemFiles map[string]uint64 `json:"system_files"`
	// IsOptional is ledgerpb.Image.IsOptional.
	IsOptional bool `json:"is_optional"`
	// KeySalt is empty unless the image is encrypted. See imageKeys.
	KeySalt string `json:"key_salt,omitempty"`
	// MemoryExtents only makes a restore quicker. See sandbox.Engine.
	MemoryExtents []sandbox.Extent `json:"memory_extents,omitempty"`
}

// image is the directory driver.ImageDirectoryName of one instance.
type image struct {
	directory string
	manifest  imageManifest
	keys      imageKeys
	pages     *pagestore.Store
	maxBytes  int64
	// memoryBytes is the size of the job's memory at the last call of storeRunningPages.
	memoryBytes int64
	// isRestored is set if the instance began with an image.
	isRestored bool
}

// locateWorkingDirectory returns the job's working directory within the state tree of process mode.
func locateWorkingDirectory(stateDirectory string) string {
	return filepath.Join(stateDirectory, ledger.ProcessFilesDirectory)
}

func readManifest(stateDirectory string) (manifest imageManifest, err error) {
	content, err := os.ReadFile(filepath.Join(stateDirectory, driver.ImageDirectoryName, manifestFileName))
	if err != nil {
		return manifest, err
	}
	return manifest, json.Unmarshal(content, &manifest)
}

// removeImage leaves only the working directory in a state tree, and removes what PrepareStart has unpacked.
func removeImage(stateDirectory, scratchDirectory string) error {
	return errors.Join(
		filetree.Remove(filepath.Join(stateDirectory, driver.ImageDirectoryName)),
		filetree.Remove(filepath.Join(stateDirectory, mailboxDirectoryName)),
		filetree.Remove(filepath.Join(scratchDirectory, restoreDirectoryName)))
}

// openImage makes spec continue from the image in stateDirectory, or start its command if there is none.
func (e *engine) openImage(stateDirectory, scratchDirectory string, secrets map[string]string, spec *sandbox.Spec) (*image, error) {
	directory := filepath.Join(stateDirectory, driver.ImageDirectoryName)
	i := &image{directory: directory, maxBytes: 2 * (spec.MemoryBytes + ledger.ImageOverheadBytes)}
	i.pages = pagestore.New(filepath.Join(directory, pagesDirectoryName))
	spec.StateDirectory = locateWorkingDirectory(stateDirectory)
	spec.Engine = &sandbox.Engine{
		Path: e.path, MailboxDirectory: filepath.Join(stateDirectory, mailboxDirectoryName), MaxBodyBytes: computeOutputQuota(spec.StorageBytes),
	}
	_, err := os.Stat(directory)
	if errors.Is(err, fs.ErrNotExist) {
		i.manifest = imageManifest{FormatVersion: imageFormatVersion, EngineVersion: e.Version, Executable: e.Executables[0]}
		if len(secrets) > 0 {
			i.manifest.FormatVersion, i.manifest.KeySalt = encryptedImageFormatVersion, rand.Text()
		}
		i.keys, err = deriveImageKeys(secrets, i.manifest.KeySalt)
		err = errors.Join(err, removeImage(stateDirectory, scratchDirectory))
	} else {
		i.isRestored = true
		spec.Engine.ImageDirectory = filepath.Join(scratchDirectory, restoreDirectoryName)
		i.manifest, i.keys, err = e.unpackImage(stateDirectory, spec.Engine.ImageDirectory, secrets)
		spec.Engine.MemoryExtents, spec.Engine.RestoreTimeout = i.manifest.MemoryExtents, e.computeRestoreTimeout(spec.MemoryBytes)
		if err == nil {
			err = i.stageRemovedFiles(spec.StateDirectory)
		}
	}
	i.pages.Cipher = i.keys.pages
	spec.Executable = e.getExecutablePath(i.manifest.Executable)
	return i, errors.Join(err, os.MkdirAll(spec.StateDirectory, 0o700), os.MkdirAll(spec.Engine.MailboxDirectory, 0o700))
}

// unpackImage writes the files that the engine restores from to targetDirectory. It is quicker if that holds an earlier image.
func (e *engine) unpackImage(stateDirectory, targetDirectory string, secrets map[string]string) (manifest imageManifest, keys imageKeys, err error) {
	defer func() {
		if err != nil && !driver.IsExhaustion(err) {
			err = fmt.Errorf("%w: %w", errImageRejected, err)
		}
	}()
	manifest, err = readManifest(stateDirectory)
	if err != nil {
		return manifest, keys, err
	}
	keys, err = deriveImageKeys(secrets, manifest.KeySalt)
	if err := errors.Join(err, e.checkManifest(manifest), os.MkdirAll(targetDirectory, 0o700)); err != nil {
		return manifest, keys, err
	}
	directory := filepath.Join(stateDirectory, driver.ImageDirectoryName)
	for _, name := range []string{gvisor.KernelFileName, gvisor.PageMetadataFileName} {
		os.Remove(filepath.Join(targetDirectory, name))
		if err := keys.unpackFile(filepath.Join(directory, name), filepath.Join(targetDirectory, name)); err != nil {
			return manifest, keys, err
		}
	}
	pages, err := os.OpenFile(filepath.Join(targetDirectory, gvisor.PageFileName), os.O_RDWR|os.O_CREATE, 0o666)
	if err != nil {
		return manifest, keys, err
	}
	store := pagestore.New(filepath.Join(directory, pagesDirectoryName))
	store.Cipher = keys.pages
	err = store.Assemble(pages)
	return manifest, keys, errors.Join(err, pages.Close())
}

func (e *engine) checkManifest(manifest imageManifest) error {
	switch {
	case manifest.FormatVersion != imageFormatVersion && manifest.FormatVersion != encryptedImageFormatVersion:
		return fmt.Errorf("it has format_version=%d, expected %d or %d", manifest.FormatVersion, imageFormatVersion, encryptedImageFormatVersion)
	case manifest.EngineVersion != e.Version:
		return fmt.Errorf("it was saved by %q, and the cell has %q", manifest.EngineVersion, e.Version)
	case !slices.Contains(e.Executables, manifest.Executable):
		return errors.New("its job was started by a version of Umbra that the cell does not have")
	}
	for _, path := range slices.Sorted(maps.Keys(manifest.SystemFiles)) {
		if digest, err := getFileDigest(path); driver.IsExhaustion(err) {
			return err
		} else if digest != manifest.SystemFiles[path] {
			return fmt.Errorf("the job uses %s, which is missing on the cell or has other content", path)
		}
	}
	return nil
}

// storeRunningPages stores the memory of a running job, if it has grown much. That is no image, but the next
// save finds most of its pages stored, and so does not wait for the disk. A failure only makes that save slower.
func (i *image) storeRunningPages(running *sandbox.Sandbox) {
	_ = i.pages.LoadKeys()
	memory, extents, err := running.OpenMemory()
	if err != nil {
		return
	}
	defer memory.Close()
	var readers []io.Reader
	previousBytes := i.memoryBytes
	i.memoryBytes = 0
	for _, extent := range extents {
		readers = append(readers, io.NewSectionReader(memory, extent.Offset, extent.Size))
		i.memoryBytes += extent.Size
	}
	if i.memoryBytes >= previousBytes+minGrowthBytes {
		_ = i.pages.Update(io.MultiReader(readers...), i.maxBytes)
	}
}

// save replaces the image with one of paused. After an error the directory holds no valid image.
func (i *image) save(ctx context.Context, paused *sandbox.Sandbox) error {
	if err := os.MkdirAll(i.directory, 0o700); err != nil {
		return err
	}
	if err := i.saveEngineFiles(ctx, paused); err != nil {
		return err
	}
	if err := i.copyRemovedFiles(paused); err != nil {
		return err
	}
	i.manifest.MemoryExtents = listLargeExtents(paused)
	links, err := paused.ListSystemFiles()
	i.manifest.SystemFiles, i.manifest.IsOptional = map[string]uint64{}, false
	for path, link := range links {
		digest, digestErr := getFileDigest(link)
		i.manifest.SystemFiles[path], err = digest, cmp.Or(err, digestErr)
	}
	content, encodingErr := json.Marshal(i.manifest)
	if err := errors.Join(err, encodingErr); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(i.directory, manifestFileName), content, 0o600)
}

// listLargeExtents returns the ranges of the job's memory that the engine would restore with too few threads.
func listLargeExtents(paused *sandbox.Sandbox) []sandbox.Extent {
	memory, extents, err := paused.OpenMemory()
	if err != nil {
		return nil
	}
	defer memory.Close()
	return slices.DeleteFunc(extents, func(extent sandbox.Extent) bool { return extent.Size < minLargeExtentBytes })
}

func (i *image) saveEngineFiles(ctx context.Context, paused *sandbox.Sandbox) error {
	return i.keys.saveFile(filepath.Join(i.directory, gvisor.KernelFileName), func(kernel *os.File) error {
		return i.keys.saveFile(filepath.Join(i.directory, gvisor.PageMetadataFileName), func(pageMetadata *os.File) error {
			return i.streamImage(ctx, paused, kernel, pageMetadata)
		})
	})
}

// streamImage passes the pages through a socket, so that only those that have changed reach the disk.
func (i *image) streamImage(ctx context.Context, paused *sandbox.Sandbox, kernel, pageMetadata *os.File) error {
	// The two ends of a socket copy concurrently, whereas those of a pipe share a lock.
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("socketpair", err)
	}
	pages, pagesWriter := os.NewFile(uintptr(ends[0]), "pages"), os.NewFile(uintptr(ends[1]), "pages")
	_ = unix.SetsockoptInt(ends[1], unix.SOL_SOCKET, unix.SO_SNDBUF, pageBufferBytes) // A smaller buffer is only slower.
	stored := make(chan error)
	go func() {
		err := i.pages.Update(pages, i.maxBytes)
		_, _ = io.Copy(io.Discard, pages) // The engine takes SIGPIPE for a signal to its job.
		stored <- errors.Join(err, pages.Close())
	}()
	err = paused.SaveImage(ctx, kernel, pageMetadata, pagesWriter)
	pagesWriter.Close()
	if err != nil {
		err = cmp.Or(probeExhaustion(kernel), probeExhaustion(pageMetadata), err)
	}
	return cmp.Or(err, <-stored)
}

// probeExhaustion extends a file of a failed save, and returns the error if the host lacks a resource for that.
// The engine reports a failed write without an errno, and at some offsets as a nil pointer dereference.
func probeExhaustion(file *os.File) error {
	if _, err := file.Write(make([]byte, exhaustionProbeBytes)); driver.IsExhaustion(err) {
		return err
	}
	return nil
}

// fileIdentity changes with a file's content.
type fileIdentity struct {
	device, inode uint64
	changedAt     syscall.Timespec
}

// fileDigests maps a fileIdentity to its digest. It grows with the system files that jobs have used.
var fileDigests sync.Map

// getFileDigest returns 64 bits of a file's BLAKE3 digest, which detect any change that is not deliberate.
func getFileDigest(path string) (uint64, error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	var status syscall.Stat_t
	if err := syscall.Fstat(int(file.Fd()), &status); err != nil {
		return 0, os.NewSyscallError("fstat", err)
	}
	identity := fileIdentity{status.Dev, status.Ino, status.Ctim}
	if digest, isKnown := fileDigests.Load(identity); isKnown {
		return digest.(uint64), nil
	}
	hasher := blake3.New(32, nil)
	if _, err := io.Copy(hasher, file); err != nil {
		return 0, err
	}
	digest := binary.BigEndian.Uint64(hasher.Sum(nil))
	fileDigests.Store(identity, digest)
	return digest, nil
}
