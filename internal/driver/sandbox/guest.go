package sandbox

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/signal"
	"path"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/driver/jobapi"
	"github.com/kobalt-orbital/umbra/internal/driver/mailbox"
)

// guestName, as the first argument, makes the binary run as process 1 inside the engine.
const guestName = "umbra-guest"

// guestSetup is the second argument. The job's environment and then its command follow.
type guestSetup struct {
	VariableCount int
	MaxBodyBytes  int64
}

// guestExit is the content of ExitFileName.
type guestExit struct {
	Code    int
	Failure string
}

func buildGuestCommand(spec Spec) ([]string, error) {
	config, err := json.Marshal(guestSetup{len(spec.Environment), spec.Engine.MaxBodyBytes})
	var loader []string
	if spec.Engine.Loader != "" {
		loader = []string{path.Join(libraryDirectory, path.Base(spec.Engine.Loader)), "--library-path", libraryDirectory}
	}
	return slices.Concat(loader, []string{ExecutablePath, guestName, string(config)}, spec.Environment, spec.Command), err
}

// runGuest serves the job's socket, runs its command, and records how that ended.
// If it records nothing, the supervisor takes the engine to have failed.
func runGuest(arguments []string) error {
	signal.Notify(make(chan os.Signal, 1))
	var config guestSetup
	if err := json.Unmarshal([]byte(arguments[0]), &config); err != nil {
		return err
	}
	listener, err := net.Listen("unix", guestSocketPath)
	if err != nil {
		return err
	}
	// Standard input is the writing end of the pipe, since a restore replaces only the three standard descriptors.
	proxy := &mailbox.Proxy{Directory: mailboxDirectory, Notifications: os.Stdin, MaxBodyBytes: config.MaxBodyBytes}
	go jobapi.Serve(&http.Server{Handler: proxy}, listener)
	environment, command := arguments[1:][:config.VariableCount], arguments[1+config.VariableCount:]
	var exit guestExit
	exit.Code, err = runGuestCommand(command, environment)
	if err != nil {
		exit = guestExit{notStartedCode, fmt.Sprintf("start command: %.1000v", err)}
	}
	record, err := json.Marshal(exit)
	if err != nil {
		return err
	}
	return os.WriteFile(mailboxDirectory+"/"+ExitFileName, record, 0o644)
}

func runGuestCommand(command, environment []string) (exitCode int, err error) {
	input, err := os.Open(os.DevNull)
	if err != nil {
		return 0, err
	}
	defer input.Close()
	commandID, err := forkAsJob(command, environment, input.Fd(), 0)
	if err != nil {
		return 0, err
	}
	for {
		var status unix.WaitStatus
		if id, _ := syscall.Wait4(-1, (*syscall.WaitStatus)(&status), 0, nil); id == commandID {
			return getExitCode(status), nil
		}
	}
}
