// Package gvisor holds what Umbra assumes of runsc, the engine that saves and restores
// a job's processes: its command line, its files and its control protocol.
package gvisor

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// The files of an image.
const (
	KernelFileName       = "checkpoint.img"
	PageMetadataFileName = "pages_meta.img"
	// PageFileName is the pages in use, concatenated.
	PageFileName = "pages.img"
)

// The engine's paths in a sandbox. The job's own /tmp hides them from it.
const (
	Directory      = "/tmp/engine"
	ExecutablePath = Directory + "/runsc"
	ImagePath      = Directory + "/image"
	// ProcessIDPath names the process that runs the job's kernel.
	ProcessIDPath = Directory + "/pid"
	SocketPath    = Directory + "/runsc-" + containerID + ".sock"

	errorLogPath = Directory + "/errors"
	containerID  = "job"
)

const (
	// MemoryFileLink is what /proc shows for the file that holds the job's memory and its /tmp.
	MemoryFileLink = "/memfd:runsc-memory (deleted)"
	// RootPrefix precedes the path of a job's file in the links of /proc.
	RootPrefix = "/root"
	// CPUDirectory, of the caller's root, replaces that of the engine, which has no topology.
	CPUDirectory = "/sys/devices/system/cpu"
	// PatchLevel is the line of "runsc --version" that deploy/runsc-patches adds.
	// An engine without it changes the results of jobs, and cannot restore the images of one that has it.
	PatchLevel = "umbra_patches_1"
	// RemovedFilesPatchLevel is a further line, of an engine that saves the files which a job has removed.
	RemovedFilesPatchLevel = "umbra_patches_2"
	// RemovedFilesDirectoryName, in the working directory, gives a restore the copies of those, named by their inodes. The engine deletes it.
	RemovedFilesDirectoryName = ".umbra-removed-files"
	maxMessageBytes           = 300
)

// Installation is a build of runsc.
type Installation struct {
	Path, Version string
	// PatchLevels has PatchLevel, and the later ones that the build has.
	PatchLevels []string
}

// Find returns the runsc on the PATH.
func Find() (Installation, error) {
	path, err := exec.LookPath("runsc")
	if err != nil {
		return Installation{}, errors.New("runsc is not on the PATH")
	}
	output, err := exec.Command(path, "--version").Output()
	if err != nil {
		return Installation{}, fmt.Errorf("%s --version: %w", path, err)
	}
	version, _, _ := strings.Cut(string(output), "\n")
	levels := slices.DeleteFunc(strings.Fields(string(output)), func(word string) bool { return word != PatchLevel && word != RemovedFilesPatchLevel })
	if !slices.Contains(levels, PatchLevel) {
		return Installation{}, fmt.Errorf("%s is %.100q without %s, expected the build of deploy/install-runsc", path, version, PatchLevel)
	}
	return Installation{path, version, levels}, nil
}

// Container is what the engine runs. Its root is that of the caller, and so are the restrictions of its mounts.
type Container struct {
	// Command is process 1. It is root, with the capabilities to map other users.
	Command          []string
	Environment      []string
	WorkingDirectory string
	// WritableDirectories may change outside the engine. It caches the metadata of all other files.
	WritableDirectories []string
	// ScratchBytes is the size of /tmp, and of /dev/shm.
	ScratchBytes   int64
	MaxThreadCount int
	// DescriptorLimit is the job's RLIMIT_NOFILE.
	DescriptorLimit unix.Rlimit
	// IsRestored continues from the files in ImagePath, in place of starting Command.
	IsRestored bool
}

// PrepareLaunch writes the container's configuration, and returns the command
// that starts the engine. That exits once the job runs, and the engine stays.
func (c Container) PrepareLaunch() (command []string, err error) {
	type object = map[string]any
	mounts := []object{{"destination": "/sys/fs/cgroup", "type": "cgroup"}}
	for _, path := range []string{"/tmp", "/dev/shm"} {
		mounts = append(mounts, object{"destination": path, "type": "tmpfs", "options": []string{"mode=1777", fmt.Sprint("size=", c.ScratchBytes)}})
	}
	for _, path := range slices.Concat(c.WritableDirectories, []string{CPUDirectory}) {
		mounts = append(mounts, object{"destination": path, "source": path, "type": "bind"})
	}
	capabilities := []string{"CAP_SETUID", "CAP_SETGID", "CAP_SETFCAP"}
	config, err := json.Marshal(object{
		"ociVersion": "1.0.0", "hostname": "umbra", "root": object{"path": "/", "readonly": true}, "mounts": mounts,
		"process": object{
			"args": c.Command, "cwd": c.WorkingDirectory, "env": append([]string{"GOMAXPROCS=1", "HOME=/"}, c.Environment...), "noNewPrivileges": true,
			"capabilities": object{"bounding": capabilities, "effective": capabilities, "permitted": capabilities},
			"rlimits": []object{
				{"type": "RLIMIT_NPROC", "soft": c.MaxThreadCount, "hard": c.MaxThreadCount},
				{"type": "RLIMIT_NOFILE", "soft": c.DescriptorLimit.Cur, "hard": c.DescriptorLimit.Max},
			},
		},
	})
	if err != nil {
		return nil, err
	}
	command = []string{ExecutablePath, "--root=" + Directory, "--log=" + errorLogPath, "--log-format=json", "--panic-log=" + errorLogPath,
		"--platform=systrap", "--network=none", "--ignore-cgroups", "--overlay2=none", "run"}
	if c.IsRestored {
		command = append(command[:len(command)-1], "restore", "--image-path="+ImagePath)
	}
	command = append(command, "--detach", "--bundle="+Directory, "--pid-file="+ProcessIDPath, containerID)
	return command, os.WriteFile(Directory+"/config.json", config, 0o644)
}

// ReadProcessID returns the process that runs the job's kernel, or 0 before it exists.
func ReadProcessID() int {
	text, _ := os.ReadFile(ProcessIDPath)
	id, _ := strconv.Atoi(string(text))
	return id
}

// ReadError returns the first error that the engine has logged, or "".
func ReadError() string {
	text, _ := os.ReadFile(errorLogPath)
	var entry struct{ Msg string }
	if line, _, _ := strings.Cut(string(text), "\n"); json.Unmarshal([]byte(line), &entry) == nil {
		return summarizeError(entry.Msg)
	}
	return summarizeError(string(text))
}

// summarizeError drops the dump of objects or goroutines that follows the engine's messages.
func summarizeError(text string) string {
	if _, cause, found := strings.Cut(text, "gofer.dentry("); found && strings.Contains(cause, "deleted and invalidated") {
		name, _, _ := strings.Cut(cause, ")")
		return fmt.Sprintf("the job holds %.200s open, which it has removed from its state directory", name)
	}
	text, _, _ = strings.Cut(text, "\n")
	return text[:min(len(text), maxMessageBytes)]
}

// Control is the path of a running engine's SocketPath.
//
// The subcommands of runsc use the same calls. Starting one for each would take longer
// than a throttled job's time slice, and "runsc checkpoint" cannot write to a socket.
type Control string

// Pause returns once no thread of the job runs or is in a system call. Pauses nest.
func (c Control) Pause(ctx context.Context) error { return c.callMethod(ctx, "Pause", struct{}{}) }

// Resume ends one pause.
func (c Control) Resume(ctx context.Context) error { return c.callMethod(ctx, "Resume", struct{}{}) }

// Save writes the uncompressed contents of KernelFileName, PageMetadataFileName and
// PageFileName, each sequentially. The job is as before afterwards, also after an error.
// The caller must copy the files that the job uses and has removed from workingDirectory.
func (c Control) Save(ctx context.Context, workingDirectory string, kernel, pageMetadata, pages *os.File) error {
	metadata := map[string]string{"compression": "none", "removed_files_mount": workingDirectory}
	options := map[string]any{"metadata": metadata, "have_pages_file": true, "Resume": true}
	return c.callMethod(ctx, "Checkpoint", options, int(kernel.Fd()), int(pageMetadata.Fd()), int(pages.Fd()))
}

// callMethod speaks the protocol of gVisor's package urpc: one JSON object each way, with descriptors attached to the first byte.
func (c Control) callMethod(ctx context.Context, method string, argument any, descriptors ...int) error {
	// An open connection would delay the engine's exit by 15 s.
	connection, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: string(c)})
	if err != nil {
		return err
	}
	defer connection.Close()
	stop := context.AfterFunc(ctx, func() { _ = connection.SetDeadline(time.Now()) }) // fails only if it is closed
	defer stop()
	request, err := json.Marshal(map[string]any{"method": "containerManager." + method, "arg": argument})
	if err != nil {
		return err
	}
	var rights []byte
	if len(descriptors) > 0 {
		rights = unix.UnixRights(descriptors...)
	}
	var response struct {
		Success bool
		Err     string
	}
	_, _, err = connection.WriteMsgUnix(request, rights, nil)
	if err == nil {
		err = json.NewDecoder(connection).Decode(&response)
	}
	if err != nil {
		return fmt.Errorf("call %s: %w", method, errors.Join(context.Cause(ctx), err))
	}
	if !response.Success {
		return errors.New(summarizeError(response.Err))
	}
	return nil
}
