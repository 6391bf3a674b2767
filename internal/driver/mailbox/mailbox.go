// Package mailbox carries the requests of a job in process mode to its agent.
//
// An image cannot hold a connection to a socket of the host, and a job is connected
// during the very request that takes its image. So the job's socket is served inside
// the engine, and requests leave it as files in a directory that is part of each
// checkpoint. A request that is under way in an image continues on the next cell.
//
//	N.partial    a request that the job is still sending
//	N.request    its method and path on one line, then its body
//	N.response   its status on one line, then the response's body
//
// Only the job's side removes files, and only the agent's side writes responses.
package mailbox

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	partialSuffix  = ".partial"
	requestSuffix  = ".request"
	responseSuffix = ".response"
	// temporarySuffix marks a response that is being written.
	temporarySuffix = ".tmp"

	minPollInterval = 200 * time.Microsecond
	maxPollInterval = 20 * time.Millisecond
	maxLineBytes    = 16 << 10
	// maxEntryCount bounds the files that one scan lists, and so the requests in progress.
	maxEntryCount = 256
)

// Proxy is the job's side. It implements http.Handler.
type Proxy struct {
	Directory string
	// Notifications is the pipe that Server.Serve reads.
	Notifications io.Writer
	// A body is cut after MaxBodyBytes+1 bytes, for the agent to refuse.
	MaxBodyBytes int64

	lastNumber atomic.Uint64
}

func (p *Proxy) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	status, body, err := p.forwardRequest(request)
	if err != nil {
		status, body = http.StatusInternalServerError, err.Error()
	}
	response.WriteHeader(status)
	_, _ = io.WriteString(response, body) // fails only if the caller has gone
}

func (p *Proxy) forwardRequest(request *http.Request) (status int, body string, err error) {
	path := filepath.Join(p.Directory, strconv.FormatUint(p.lastNumber.Add(1), 10))
	defer func() {
		for _, suffix := range []string{partialSuffix, requestSuffix, responseSuffix} {
			os.Remove(path + suffix)
		}
	}()
	retry := func(operation func() error) error { return operation() }
	// The agent would not learn of an output that fails here, and the job might go on without it.
	if request.Method == http.MethodPut {
		retry = retryWhileFull
	}
	var file *os.File
	if err := retry(func() (err error) { file, err = os.Create(path + partialSuffix); return err }); err != nil {
		return 0, "", err
	}
	line := strings.NewReader(request.Method + " " + request.URL.EscapedPath() + "\n")
	_, err = io.Copy(retryingWriter{file, retry}, io.MultiReader(line, io.LimitReader(request.Body, p.MaxBodyBytes+1)))
	if err := errors.Join(err, file.Close()); err != nil {
		return 0, "", err
	}
	if err := retry(func() error { return os.Rename(path+partialSuffix, path+requestSuffix) }); err != nil {
		return 0, "", err
	}
	if _, err := p.Notifications.Write([]byte{0}); err != nil {
		return 0, "", err
	}
	for interval := minPollInterval; ; interval = min(interval+interval/4, maxPollInterval) {
		time.Sleep(interval)
		content, err := os.ReadFile(path + responseSuffix)
		if !errors.Is(err, fs.ErrNotExist) {
			statusText, body, _ := strings.Cut(string(content), "\n")
			status, parseErr := strconv.Atoi(statusText)
			return status, body, errors.Join(err, parseErr)
		}
	}
}

// Server is the agent's side. The job controls the directory, so nothing in it is trusted.
type Server struct {
	Directory *os.Root
	// Answer handles one request. A request that an image holds unanswered is handled again after a restore, with isRestored set.
	Answer func(ctx context.Context, method, path string, body io.Reader, isRestored bool) (status int, response string)
	// RunUnpaused calls change while no checkpoint reads the directory.
	RunUnpaused func(ctx context.Context, change func() error) error
	// RestoredRequests is the result of ListRequests from before the job could run.
	RestoredRequests []string

	mutex    sync.Mutex
	inFlight map[string]bool
}

// Serve answers the requests that it finds at first and after each notification.
// It returns once notifications has ended, and with it every call of Answer.
func (s *Server) Serve(ctx context.Context, notifications io.Reader) {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.inFlight = map[string]bool{}
	var err error
	for buffer := make([]byte, 4096); err == nil; _, err = notifications.Read(buffer) {
		for _, name := range s.claimRequests() {
			handlers.Go(func() { s.answerRequest(ctx, name) })
		}
	}
}

// ListRequests returns the names of the complete requests in a mailbox. After an I/O error it omits some or all.
func ListRequests(root *os.Root) (names []string) {
	directory, err := root.Open(".")
	if err != nil {
		return nil
	}
	defer directory.Close()
	fileNames, _ := directory.Readdirnames(maxEntryCount)
	for _, fileName := range fileNames {
		if name, isRequest := strings.CutSuffix(fileName, requestSuffix); isRequest {
			names = append(names, name)
		}
	}
	return names
}

// claimRequests returns the requests that have neither a response nor a handler.
func (s *Server) claimRequests() (claimed []string) {
	names := ListRequests(s.Directory) // The next notification repeats the scan.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, name := range names {
		if s.inFlight[name] || len(s.inFlight) >= maxEntryCount {
			continue
		}
		// The proxy removes a request before its response, so with this order of checks none is answered twice.
		if _, err := s.Directory.Lstat(name + responseSuffix); err != nil {
			s.inFlight[name] = true
			claimed = append(claimed, name)
		}
	}
	return claimed
}

func (s *Server) answerRequest(ctx context.Context, name string) {
	defer func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.inFlight, name)
	}()
	status, response := http.StatusBadRequest, "malformed request"
	file, err := s.Directory.OpenFile(name+requestSuffix, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return
	} else if err != nil {
		status, response = http.StatusInternalServerError, err.Error()
	}
	defer file.Close()
	body := bufio.NewReaderSize(file, maxLineBytes)
	if method, path, err := readRequestLine(body); err == nil {
		status, response = s.Answer(ctx, method, path, body, slices.Contains(s.RestoredRequests, name))
	}
	// The job waits for the response, so a full disk only delays it.
	for s.RunUnpaused(ctx, func() error { return s.writeResponse(name, status, response) }) != nil && ctx.Err() == nil {
		time.Sleep(10 * maxPollInterval)
	}
}

func readRequestLine(request *bufio.Reader) (method, path string, err error) {
	line, err := request.ReadSlice('\n')
	if err != nil {
		return "", "", err
	}
	method, path, _ = strings.Cut(string(line[:len(line)-1]), " ")
	path, err = url.PathUnescape(path)
	return method, path, err
}

func (s *Server) writeResponse(name string, status int, response string) error {
	_ = s.Directory.Remove(name + temporarySuffix) // If it stays, the creation fails.
	file, err := s.Directory.OpenFile(name+temporarySuffix, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "%d\n%s", status, response)
	if err := errors.Join(err, file.Chmod(0o644), file.Close()); err != nil {
		return err
	}
	return s.Directory.Rename(name+temporarySuffix, name+responseSuffix)
}
