package exec

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/driver/jobapi"
	"github.com/kobalt-orbital/umbra/internal/driver/mailbox"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox"
)

const socketName = "job.sock"

// serveSocket adds a socket with the protocol of package jobapi to spec. stop waits
// for the requests in progress, and may be called once the job's processes are gone.
func (i *instance) serveSocket(spec *sandbox.Spec) (stop func(), err error) {
	directory, err := os.Open(i.job.ScratchDirectory)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	// A socket address holds only 107 bytes, which the directory's path may exceed.
	path := fmt.Sprintf("/proc/self/fd/%d/%s", directory.Fd(), socketName)
	_ = os.Remove(path) // A failed start may have left it. If it stays, listening fails.
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: path})
	if err != nil {
		return nil, err
	}
	listener.SetUnlinkOnClose(false)
	if err := os.Chmod(path, 0o666); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	spec.ReadOnlyMounts[sandbox.SocketPath] = filepath.Join(i.job.ScratchDirectory, socketName)
	ctx, cancel := context.WithCancel(i.ctx)
	server := &http.Server{Handler: i, ConnContext: func(context.Context, net.Conn) context.Context {
		i.account.Wait(0) // This delays the next accept.
		return ctx
	}}
	go jobapi.Serve(server, listener)
	return func() {
		cancel()
		_ = server.Shutdown(context.Background()) // fails only if the listener is closed
	}, nil
}

// serveMailbox is serveSocket for a job under the engine, which must have been started with the other end of notifications.
func (i *instance) serveMailbox(directory *os.Root, restoredRequests []string, notifications *os.File) (stop func()) {
	server := &mailbox.Server{Directory: directory, Answer: i.answerRequest, RunUnpaused: i.gate.runUnpaused, RestoredRequests: restoredRequests}
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer directory.Close()
		defer notifications.Close()
		server.Serve(i.ctx, notifications)
	}()
	return func() { <-done }
}

func (i *instance) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	status, text := i.answerRequest(request.Context(), request.Method, request.URL.Path, request.Body, false)
	response.WriteHeader(status)
	_, _ = io.WriteString(response, text) // fails only if the caller has gone
}

func (i *instance) answerRequest(ctx context.Context, method, path string, body io.Reader, isRestored bool) (status int, response string) {
	name, isOutput := strings.CutPrefix(path, jobapi.OutputPrefix)
	isLocal := path == jobapi.LocalCheckpointPath
	isCheckpoint := method == http.MethodPost && (isLocal || path == jobapi.CheckpointPath)
	i.account.Wait(0)
	var err error
	switch {
	case method == http.MethodGet && path == jobapi.EpochPath:
		return http.StatusOK, strconv.FormatUint(i.job.Task.Epoch, 10) + "\n"
	case isCheckpoint && i.process != nil:
		err = i.commitImage(ctx, isRestored, isLocal)
	case isCheckpoint:
		err = i.commitCheckpoint(ctx, isLocal)
	case method == http.MethodPut && isOutput:
		_, err = i.outputs.stageOutput(ctx, name, body)
		// A job that ignored the error would commit its state without the output.
		if driver.IsExhaustion(err) {
			i.killWithExit(driver.Exit{Interrupted: true})
		}
	default:
		return http.StatusNotFound, "expected POST /checkpoint, PUT /outputs/NAME or GET /epoch\n"
	}
	if i.ctx.Err() != nil {
		i.sandbox.Wait() // The job must not act on an error that its stop has caused.
	}
	if driver.IsExhaustion(err) {
		i.hasExhaustionError.Store(true)
	}
	if err != nil {
		return selectStatus(err), err.Error() + "\n"
	}
	return http.StatusNoContent, ""
}

// requestVersion waits for a recovery point on the cell's disk if isLocal is set, and otherwise for an acknowledged checkpoint.
func (i *instance) requestVersion(isLocal bool) error {
	if isLocal {
		return i.job.Host.RequestLocalPoint(i.ctx)
	}
	return i.job.Host.RequestCheckpoint(i.ctx)
}

func selectStatus(err error) int {
	switch {
	case errors.Is(err, jobapi.ErrOutputConflict):
		return http.StatusConflict
	case errors.Is(err, errInvalidName):
		return http.StatusBadRequest
	case errors.Is(err, errOutputLimit):
		return http.StatusRequestEntityTooLarge
	}
	return http.StatusInternalServerError
}
