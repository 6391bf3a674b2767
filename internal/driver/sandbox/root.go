package sandbox

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	securejoin "github.com/cyphar/filepath-securejoin"
	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/driver/cgroup"
	"github.com/kobalt-orbital/umbra/internal/driver/gvisor"
)

// This file describes a job's root file system. An engine gives its job the sandbox's root, so it holds for both kinds of sandbox.

var (
	devicePaths = []string{"/dev/null", "/dev/zero", "/dev/full", "/dev/random", "/dev/urandom"}
	// configurationPatterns match the parts of /etc that programs in /usr need, and that hold no credentials.
	configurationPatterns = []string{
		"/etc/alternatives", "/etc/ld.so.cache", "/etc/os-release", "/etc/protocols", "/etc/services", "/etc/mime.types", "/etc/fonts",
		"/etc/ssl/certs", "/etc/ssl/openssl.cnf", "/etc/pki/ca-trust", "/etc/pki/java", "/etc/crypto-policies",
		"/etc/java*", "/etc/openmpi", "/etc/R",
	}
	// reservedPaths never come from Spec.RootDirectory.
	reservedPaths = []string{"/proc", "/sys", "/dev", "/tmp", "/umbra", "/etc", "/etc/passwd", "/etc/group", "/etc/hosts", "/etc/resolv.conf"}
	loaderPattern = regexp.MustCompile(`(?m)/\S*/ld-[^/\s]*\.so[.\d]*`)
)

// listHostPaths returns what the job sees of the host, if the host has it.
func listHostPaths(spec Spec) []string {
	paths := slices.Clone(devicePaths)
	if spec.RootDirectory == "" {
		paths = append(paths, "/usr", "/bin", "/sbin", "/lib", "/lib32", "/lib64")
		for _, pattern := range configurationPatterns {
			matches, _ := filepath.Glob(pattern) // fails only for a malformed pattern
			paths = append(paths, matches...)
		}
	}
	if spec.Engine == nil {
		paths = append(paths, gvisor.CPUDirectory, "/dev/tty") // A job starts without a controlling terminal.
	}
	if spec.AllowNetwork {
		paths = append(paths, "/etc/resolv.conf")
	}
	return paths
}

// findLoader returns the dynamic loader of this process, or "" if it is linked statically.
func findLoader() string { return loaderPattern.FindString(readText("/proc/self/maps")) }

// IsVisible reports whether path, which need not exist, is in a part of the host
// that every sandbox can read.
func IsVisible(path string) bool {
	resolved, err := filepath.EvalSymlinks(path)
	if err != nil {
		return filepath.Dir(path) != path && IsVisible(filepath.Dir(path))
	}
	resolved, _ = filepath.Abs(resolved) // fails only without a working directory
	return slices.ContainsFunc(listHostPaths(Spec{AllowNetwork: true}), func(visible string) bool { return strings.HasPrefix(resolved+"/", visible+"/") })
}

// rootEntry shows a file or directory of the host in a sandbox.
type rootEntry struct {
	source     string
	isWritable bool
	// isSystem is set if another host may have other content at source.
	isSystem bool
	// isSymlink makes the entry a symlink to source.
	isSymlink bool
}

// listRootEntries returns what the sandbox has of the host, by its path in the sandbox.
func listRootEntries(spec Spec) (map[string]rootEntry, error) {
	entries := map[string]rootEntry{WorkingDirectory: {source: spec.StateDirectory, isWritable: true}, ExecutablePath: {source: spec.Executable}}
	for target, source := range spec.ReadOnlyMounts {
		entries[target] = rootEntry{source: source}
	}
	for _, path := range listHostPaths(spec) {
		if _, err := os.Stat(path); err == nil {
			entries[path] = rootEntry{source: path, isSystem: true}
		}
	}
	if engine := spec.Engine; engine != nil {
		entries[SocketPath] = rootEntry{source: guestSocketPath, isSymlink: true}
		entries[epochLinkPath] = rootEntry{source: strconv.FormatUint(engine.Epoch, 10), isSymlink: true}
		entries[gvisor.ExecutablePath] = rootEntry{source: engine.Path}
		entries[mailboxDirectory] = rootEntry{source: engine.MailboxDirectory, isWritable: true}
		if engine.ImageDirectory != "" {
			entries[gvisor.ImagePath] = rootEntry{source: engine.ImageDirectory, isWritable: true}
		}
	}
	if spec.Loader != "" {
		entries[libraryDirectory] = rootEntry{source: filepath.Dir(spec.Loader), isSystem: true}
	}
	if spec.RootDirectory == "" {
		return entries, nil
	}
	return entries, errors.Join(addRootChildren(entries, spec.RootDirectory, "/"), addRootChildren(entries, spec.RootDirectory, "/etc"))
}

// addRootChildren adds the content of directory, a path within root. If that is a symlink, it resolves within root, and never on the host.
func addRootChildren(entries map[string]rootEntry, root, directory string) error {
	root = filepath.Clean(root)
	resolved, resolveErr := securejoin.SecureJoin(root, directory)
	if info, err := os.Lstat(resolved); directory != "/" && (resolveErr != nil || err != nil || !info.IsDir()) {
		return nil
	}
	children, err := os.ReadDir(resolved)
	for _, child := range children {
		path := filepath.Join(directory, child.Name())
		switch resolvedPath := filepath.Join("/", strings.TrimPrefix(resolved, root), child.Name()); {
		case slices.Contains(reservedPaths, path):
		case resolvedPath != path: // A relative symlink there needs its own directory.
			entries[path] = rootEntry{source: resolvedPath, isSymlink: true}
		case child.Type() == fs.ModeSymlink:
			target, linkErr := os.Readlink(root + path)
			entries[path], err = rootEntry{source: target, isSymlink: true}, errors.Join(err, linkErr)
		case child.IsDir() || child.Type().IsRegular():
			entries[path] = rootEntry{source: root + path}
		}
	}
	return err
}

// writeRootFiles creates, in the current directory, the files that are not from the host.
func writeRootFiles(spec Spec) error {
	writeSystemFiles := writeCgroupFiles
	if spec.Engine != nil {
		writeSystemFiles = writeTopologyFiles
	}
	return errors.Join(
		writeSystemFiles(spec),
		os.Mkdir("dev", 0o755),
		os.Mkdir("umbra", 0o755),
		createLauncher(spec),
		os.Mkdir("proc", 0o755),
		os.Symlink("/proc/self/fd", "dev/fd"),
		os.Symlink("/proc/self/fd/0", "dev/stdin"),
		os.Symlink("/proc/self/fd/1", "dev/stdout"),
		os.Symlink("/proc/self/fd/2", "dev/stderr"),
		os.MkdirAll("etc", 0o755),
		writeText("etc/passwd", fmt.Sprintf("job:x:%d:%d::%s:/bin/sh\n", jobID, jobID, WorkingDirectory)),
		writeText("etc/group", fmt.Sprintf("job:x:%d:\n", jobID)),
		writeText("etc/hosts", "127.0.0.1 localhost umbra\n"),
	)
}

// mountOwnFileSystems mounts, below the current directory, what is not from the host. group may be nil.
func mountOwnFileSystems(spec Spec, group *cgroup.Group) error {
	if spec.Engine != nil {
		return mountScratchDirectories(engineDirectoryBytes)
	}
	return errors.Join(mountScratchDirectories(computeScratchCapacity(spec)), mountCgroups(group), mountTerminals())
}

// mountTerminals gives the job pseudo-terminals of its own, below the current directory.
func mountTerminals() error {
	// By default, all containers of a host share 3,072.
	const options = "newinstance,ptmxmode=0666,mode=0620,max=48"
	return errors.Join(os.Mkdir("dev/pts", 0o755), os.Symlink("pts/ptmx", "dev/ptmx"),
		os.NewSyscallError("mount devpts", unix.Mount("devpts", "dev/pts", "devpts", unix.MS_NOSUID|unix.MS_NOEXEC, options)))
}

// mountScratchDirectories mounts /tmp and /dev/shm below the current directory. They are
// two directories of one tmpfs, so that one limit and one measurement cover both.
func mountScratchDirectories(sizeBytes int64) error {
	const top = "." + temporaryDirectory
	// An inode takes about 1 KiB of kernel memory, so a job's memory ends before its inodes do.
	if err := mountFileSystem("tmpfs", top, fmt.Sprintf("size=%d,nr_inodes=%d", sizeBytes, 16+sizeBytes/512)); err != nil {
		return err
	}
	for _, target := range []string{"dev/shm", top} { // The last mount hides the root of the tmpfs.
		source := filepath.Join(top, filepath.Base(target))
		if err := errors.Join(os.Mkdir(source, 0), os.Chmod(source, fs.ModeSticky|fs.ModePerm), os.MkdirAll(target, 0o755),
			os.NewSyscallError("mount", unix.Mount(source, target, "", unix.MS_BIND, ""))); err != nil {
			return err
		}
	}
	return nil
}
