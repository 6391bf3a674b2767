// Package jobapi is the client of the socket through which a job takes
// checkpoints and commits outputs. The protocol is HTTP/1.1:
//
//	PUT  /outputs/NAME   stages the request body as an output
//	POST /checkpoint     returns once the state and the staged outputs are committed
//	POST /checkpoint/local   returns once the state is a recovery point on the job's own disk
//	GET  /epoch          returns the present epoch in decimal, with status 200
//
// Success is otherwise status 204. Any other response has an error message as its body.
package jobapi

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"sync/atomic"

	"golang.org/x/net/netutil"
)

// The environment of a job.
const (
	SocketVariable         = "UMBRA_SOCKET"
	StateDirectoryVariable = "UMBRA_STATE_DIR"
	InputDirectoryVariable = "UMBRA_INPUT_DIR"
	EpochVariable          = "UMBRA_EPOCH"
	TaskIDVariable         = "UMBRA_TASK_ID"
	ArrayIndexVariable     = "UMBRA_ARRAY_INDEX"
	ArraySizeVariable      = "UMBRA_ARRAY_SIZE"
)

// The request paths.
const (
	CheckpointPath      = "/checkpoint"
	LocalCheckpointPath = "/checkpoint/local"
	OutputPrefix        = "/outputs/"
	EpochPath           = "/epoch"
)

// These bound what a job can make its server allocate.
const (
	maxConnectionCount = 64
	// Only maxPersistentCount connections stay open after a response, so that idle ones cannot block the others.
	maxPersistentCount = 32
	maxHeaderBytes     = 8 << 10
)

// Serve runs server on a job's socket, until it is shut down.
func Serve(server *http.Server, listener net.Listener) {
	server.MaxHeaderBytes = maxHeaderBytes
	var connectionCount atomic.Int64
	server.ConnState = func(_ net.Conn, state http.ConnState) {
		switch state {
		case http.StateNew:
			connectionCount.Add(1)
		case http.StateClosed:
			connectionCount.Add(-1)
		}
	}
	handler := server.Handler
	server.Handler = http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if connectionCount.Load() > maxPersistentCount {
			response.Header().Set("Connection", "close")
		}
		handler.ServeHTTP(response, request)
	})
	_ = server.Serve(netutil.LimitListener(listener, maxConnectionCount))
}

// ErrOutputConflict means that the job already has an output with this name and
// other content. The earlier one stands. Its HTTP status is 409.
var ErrOutputConflict = errors.New("output already exists with other content")

// Client calls the agent from inside a job.
type Client struct{ http http.Client }

// NewClient returns a client for the socket that the environment names.
func NewClient() (*Client, error) {
	socketPath := os.Getenv(SocketVariable)
	if socketPath == "" {
		return nil, fmt.Errorf("%s is not set: this works only inside a job", SocketVariable)
	}
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		return (&net.Dialer{}).DialContext(ctx, "unix", socketPath)
	}
	return &Client{http.Client{Transport: &http.Transport{DialContext: dial}}}, nil
}

// StageOutput stages content as an output, which the next Checkpoint or success commits.
// Staging the same name and content again has no effect.
func (c *Client) StageOutput(ctx context.Context, name string, content io.Reader) error {
	_, err := c.sendRequest(ctx, http.MethodPut, OutputPrefix+url.PathEscape(name), content)
	return err
}

// Checkpoint returns once the state directory and every staged output are committed.
func (c *Client) Checkpoint(ctx context.Context) error {
	_, err := c.sendRequest(ctx, http.MethodPost, CheckpointPath, nil)
	return err
}

// SaveLocalPoint returns once the state directory is a recovery point on the job's own disk. It commits no output.
func (c *Client) SaveLocalPoint(ctx context.Context) error {
	_, err := c.sendRequest(ctx, http.MethodPost, LocalCheckpointPath, nil)
	return err
}

// GetEpoch returns the present epoch. EpochVariable keeps its first value in a process that was restored.
func (c *Client) GetEpoch(ctx context.Context) (uint64, error) {
	text, err := c.sendRequest(ctx, http.MethodGet, EpochPath, nil)
	if err != nil {
		return 0, err
	}
	return strconv.ParseUint(text, 10, 64)
}

func (c *Client) sendRequest(ctx context.Context, method, path string, body io.Reader) (string, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://umbra"+path, body)
	if err != nil {
		return "", err
	}
	response, err := c.http.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	text := strings.TrimSpace(string(content))
	switch response.StatusCode {
	case http.StatusOK, http.StatusNoContent:
		return text, err
	case http.StatusConflict:
		return "", ErrOutputConflict
	}
	return "", errors.Join(errors.New(text), err)
}
