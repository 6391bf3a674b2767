// Package clustertest starts real clusters for end-to-end tests.
//
//	cluster := clustertest.Start(t, devcluster.NewShape(2, 2))
//	task, err := cluster.Tenant.Submit(t.Context(), "job-1", spec)
//	cluster.FindProcess("server-0").Kill()
package clustertest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/filetree"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
)

// TenantName is the tenant of Cluster.Tenant.
const TenantName = "korin-survey"

// buildOnce builds into the checkout's ignored bin directory. The go command
// skips the link if that binary is current, so all test packages share one build.
var buildOnce = sync.OnceValues(func() (string, error) {
	_, sourcePath, _, _ := runtime.Caller(0)
	root := filepath.Join(sourcePath, "../../../../..")
	directory := filepath.Join(root, "bin", "test")
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return "", err
	}
	lock, err := os.Open(directory)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	binary := filepath.Join(directory, "umbra")
	command := exec.Command("go", "build", "-buildvcs=false", "-o", binary, "./cmd/umbra")
	command.Dir = root
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return binary, nil
})

// BuildBinary returns the path of an umbra executable built from the checkout. With -short it skips the test.
func BuildBinary(t testing.TB) string {
	t.Helper()
	if testing.Short() {
		t.Skip("-short omits the tests on real processes")
	}
	binary, err := buildOnce()
	if err != nil {
		t.Fatal(err)
	}
	return binary
}

// Cluster is a running cluster with clients.
type Cluster struct {
	*devcluster.Cluster
	Operator, Tenant *client.Client
}

// Start starts a cluster that stops when the test ends. The test fails if a
// process exits without Kill or Stop, and a failed test prints the logs.
func Start(t testing.TB, shape devcluster.Shape, serverFlags ...string) *Cluster {
	t.Helper()
	return startCluster(t, shape, serverFlags, devcluster.WithoutEngine)
}

// StartWithEngine is Start with agents that offer process mode if the host does.
func StartWithEngine(t testing.TB, shape devcluster.Shape) *Cluster {
	t.Helper()
	return startCluster(t, shape, nil, nil)
}

func startCluster(t testing.TB, shape devcluster.Shape, serverFlags, agentFlags []string) *Cluster {
	t.Helper()
	directory := t.TempDir()
	started, err := devcluster.Start(t.Context(), devcluster.Options{
		Directory: directory, Shape: shape, Binary: BuildBinary(t), ServerFlags: serverFlags, AgentFlags: agentFlags,
		OnExit: func(_ *devcluster.Process, err error) { t.Error(err) },
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		started.Stop()
		for _, process := range started.Processes {
			if tail := process.ReadLogTail(); t.Failed() && tail != "" {
				t.Logf("log of %s:\n%s", process.Name, tail)
			}
		}
		if err := filetree.Remove(directory); err != nil {
			t.Error(err)
		}
	})
	operator, err := client.New(started.Config, client.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { operator.Close() })
	return &Cluster{started, operator, operator.WithToken(started.Config.TenantTokens[TenantName])}
}

// RunCommand runs the umbra executable with UMBRA_CONFIG set, and returns its standard output.
// The error of a failed command includes its standard error.
func (c *Cluster) RunCommand(t testing.TB, arguments ...string) (string, error) {
	t.Helper()
	var stderr strings.Builder
	command := exec.CommandContext(t.Context(), BuildBinary(t), arguments...)
	command.Env, command.Stderr = append(os.Environ(), "UMBRA_CONFIG="+c.ConfigPath), &stderr
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("umbra %s: %w: %s", strings.Join(arguments, " "), err, stderr.String())
	}
	return string(output), err
}
