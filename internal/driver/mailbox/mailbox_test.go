package mailbox

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

// startServer echoes each request, and returns the number of its answers and the pipe that notifies it.
func startServer(t *testing.T, directory string) (*atomic.Int64, io.Writer) {
	var answerCount atomic.Int64
	server := &Server{
		Directory: require.Value(os.OpenRoot(directory)),
		Answer: func(_ context.Context, method, path string, body io.Reader, _ bool) (int, string) {
			answerCount.Add(1)
			return http.StatusOK, fmt.Sprintf("%s %s %s", method, path, require.Value(io.ReadAll(body)))
		},
		RunUnpaused: func(_ context.Context, change func() error) error { return change() },
	}
	notifications, notifier := io.Pipe()
	var serving sync.WaitGroup
	serving.Go(func() { server.Serve(t.Context(), notifications) })
	t.Cleanup(func() {
		notifier.Close()
		serving.Wait()
		server.Directory.Close()
	})
	return &answerCount, notifier
}

func TestConcurrentRequestsAreEachAnsweredOnce(t *testing.T) {
	const callerCount, callCount = 16, 10
	directory := t.TempDir()
	answerCount, notifier := startServer(t, directory)
	proxy := &Proxy{Directory: directory, Notifications: notifier, MaxBodyBytes: 3}
	var callers sync.WaitGroup
	for caller := range callerCount {
		callers.Go(func() {
			for range callCount {
				response := httptest.NewRecorder()
				proxy.ServeHTTP(response, httptest.NewRequest(http.MethodPut, fmt.Sprint("/a%0A%20", caller), strings.NewReader("123456")))
				if actual, expected := response.Body.String(), fmt.Sprintf("PUT /a\n %d 1234", caller); actual != expected {
					t.Errorf("response = %q, expected %q", actual, expected)
				}
			}
		})
	}
	callers.Wait()
	if entries := require.Value(os.ReadDir(directory)); answerCount.Load() != callerCount*callCount || len(entries) > 0 {
		t.Errorf("%d answers, and the files %v are left", answerCount.Load(), entries)
	}
}

func TestServerAnswersWhatARestoredMailboxLeftOpen(t *testing.T) {
	directory := t.TempDir()
	for name, content := range map[string]string{
		"1.request": "GET /answered\n", "1.response": "204\n", "2.partial": "PUT /unfinished\n",
		"3.request": "GET /open\n", "4.request": strings.Repeat("x", 2*maxLineBytes), "5.request": "GET /%zz\n",
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o644))
	}

	answerCount, _ := startServer(t, directory)

	for name, status := range map[string]string{"1": "204", "3": "200", "4": "400", "5": "400"} {
		require.WaitUntil(t, "request "+name+" has status "+status, func() bool {
			response, _ := os.ReadFile(filepath.Join(directory, name+responseSuffix))
			return strings.HasPrefix(string(response), status)
		})
	}
	if answerCount.Load() != 1 {
		t.Errorf("%d answers, expected 1", answerCount.Load())
	}
}
