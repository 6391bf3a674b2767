package exec

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"

	"golang.org/x/net/netutil"

	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/driver/jobapi"
)

const (
	socketName = "job.sock"
	// These bound what a job can make its agent allocate.
	maxSocketConnections = 32
	maxHeaderBytes       = 8 << 10
)

// socketServer serves the protocol of package jobapi to one instance.
type socketServer struct {
	instance *instance
	server   *http.Server
	cancel   context.CancelFunc
}

func startSocketServer(i *instance) (*socketServer, error) {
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
	ctx, cancel := context.WithCancel(i.ctx)
	s := &socketServer{instance: i, cancel: cancel}
	s.server = &http.Server{Handler: s, MaxHeaderBytes: maxHeaderBytes, BaseContext: func(net.Listener) context.Context { return ctx }}
	go func() { _ = s.server.Serve(netutil.LimitListener(listener, maxSocketConnections)) }() // ends on close
	return s, nil
}

// close waits for the requests in progress. The job's processes must be gone.
func (s *socketServer) close() {
	s.cancel()
	_ = s.server.Shutdown(context.Background()) // fails only if the listener is closed
}

func (s *socketServer) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	i, ctx := s.instance, request.Context()
	name, isOutput := strings.CutPrefix(request.URL.Path, jobapi.OutputPrefix)
	var err error
	switch {
	case request.Method == http.MethodPost && request.URL.Path == jobapi.CheckpointPath:
		err = i.commitCheckpoint(ctx)
	case request.Method == http.MethodPut && isOutput:
		err = i.outputs.spoolOutput(ctx, name, request.Body, false)
	default:
		http.Error(response, "expected POST /checkpoint or PUT /outputs/NAME", http.StatusNotFound)
		return
	}
	if i.ctx.Err() != nil {
		i.sandbox.Wait() // The job must not act on an error that its stop has caused.
	}
	if driver.IsExhaustion(err) {
		i.hasExhaustionError.Store(true)
	}
	if err != nil {
		http.Error(response, err.Error(), selectStatus(err))
		return
	}
	response.WriteHeader(http.StatusNoContent)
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
