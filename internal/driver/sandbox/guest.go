package sandbox

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/driver/cgroup"
	"github.com/kobalt-orbital/umbra/internal/driver/jobapi"
	"github.com/kobalt-orbital/umbra/internal/driver/mailbox"
)

// guestName, as the first argument, makes the binary run as process 1 inside the engine.
const guestName = "umbra-guest"

// variablePrefix marks the job's variables in the environment of process 1, on which they must have no effect.
// As arguments, the secrets among them would show in a listing of the job's processes.
const variablePrefix = "JOB_"

// unrecordedSuccessStatus is the exit status of process 1, and so of the engine, if the command has succeeded and the disk refuses ExitFileName.
const unrecordedSuccessStatus = 77

// guestSetup is the second argument. The job's command follows.
type guestSetup struct {
	MaxBodyBytes int64
	// CgroupFiles are for the engine's own cgroups, which are of version 1, and show these limits to the job.
	CgroupFiles map[string]string
}

// guestExit is the content of ExitFileName.
type guestExit struct {
	Code    int
	Failure string
}

func buildGuestCommand(spec Spec) ([]string, error) {
	config, err := json.Marshal(guestSetup{spec.Engine.MaxBodyBytes, listCgroupFiles(spec, false)})
	var loader []string
	if spec.Loader != "" {
		loader = []string{getLoaderPath(spec), "--library-path", libraryDirectory}
	}
	return slices.Concat(loader, []string{ExecutablePath, guestName, string(config)}, spec.Command), err
}

func buildGuestEnvironment(spec Spec) (environment []string) {
	for _, variable := range spec.Environment {
		environment = append(environment, variablePrefix+variable)
	}
	return environment
}

// readJobEnvironment is the inverse of buildGuestEnvironment. The engine does not keep the order of the variables.
func readJobEnvironment() (environment []string) {
	for _, prefixed := range slices.Sorted(slices.Values(os.Environ())) {
		if variable, isForJob := strings.CutPrefix(prefixed, variablePrefix); isForJob {
			environment = append(environment, variable)
		}
	}
	return environment
}

// runGuest serves the job's socket, runs its command, and records how that ended.
// If it records nothing, the supervisor takes the engine to have failed.
func runGuest(arguments []string) error {
	signal.Notify(make(chan os.Signal, 1))
	var config guestSetup
	if err := json.Unmarshal([]byte(arguments[0]), &config); err != nil {
		return err
	}
	if err := writeFiles(cgroup.MountPoint, config.CgroupFiles); err != nil {
		return err
	}
	listener, err := net.Listen("unix", guestSocketPath)
	if err != nil {
		return err
	}
	// Standard input is the writing end of the pipe, since a restore replaces only the three standard descriptors.
	proxy := &mailbox.Proxy{Directory: mailboxDirectory, Notifications: os.Stdin, MaxBodyBytes: config.MaxBodyBytes}
	go jobapi.Serve(&http.Server{Handler: newGuestHandler(proxy)}, listener)
	var exit guestExit
	exit.Code, err = runGuestCommand(arguments[1:], readJobEnvironment())
	if err != nil {
		exit = guestExit{notStartedCode, fmt.Sprintf("start command: %.1000v", err)}
	}
	record, err := json.Marshal(exit)
	if err != nil {
		return err
	}
	err = os.WriteFile(mailboxDirectory+"/"+ExitFileName, record, 0o644)
	if err != nil && exit == (guestExit{}) {
		os.Exit(unrecordedSuccessStatus)
	}
	return err
}

// newGuestHandler answers requests for the epoch, and passes the others to proxy, which needs space on the disk.
func newGuestHandler(proxy http.Handler) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet && request.URL.Path == jobapi.EpochPath {
			// The link is missing if an agent of an earlier release has restored the image.
			if epoch, err := os.Readlink(epochLinkPath); err == nil {
				fmt.Fprintln(response, epoch)
				return
			}
		}
		proxy.ServeHTTP(response, request)
	}
}

func runGuestCommand(command, environment []string) (exitCode int, err error) {
	input, err := os.Open(os.DevNull)
	if err != nil {
		return 0, err
	}
	defer input.Close()
	path, err := findCommand(command[0], environment)
	if err != nil {
		return 0, err
	}
	// The command loses its capabilities in a user namespace whose only ID is jobID. It gets no session, whose
	// group would be orphaned. The engine hangs up such a group at every exit, if it has a stopped process.
	mapping := []syscall.SysProcIDMap{{ContainerID: jobID, Size: 1}}
	commandID, err := syscall.ForkExec(path, command, &syscall.ProcAttr{Env: environment, Files: []uintptr{input.Fd(), 1, 2}, Sys: &syscall.SysProcAttr{
		Setpgid: true, Cloneflags: unix.CLONE_NEWUSER, UidMappings: mapping, GidMappings: mapping,
		Credential: &syscall.Credential{Uid: jobID, Gid: jobID, NoSetGroups: true},
	}})
	if err != nil {
		return 0, fmt.Errorf("%s: %w", path, err)
	}
	for {
		var status unix.WaitStatus
		if id, _ := syscall.Wait4(-1, (*syscall.WaitStatus)(&status), 0, nil); id == commandID {
			return getExitCode(status), nil
		}
	}
}
