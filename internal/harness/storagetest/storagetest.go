// Package storagetest starts real servers for objects and images on the loopback interface.
package storagetest

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
)

// startServer runs the command that newCommand returns for an unused address, until the test ends. It returns that address once readyPath answers.
func startServer(t *testing.T, program, readyPath string, newCommand func(address string) *exec.Cmd) string {
	_, err := exec.LookPath(program)
	sandboxtest.SkipIfUnavailable(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address := listener.Addr().String()
	require.NoError(t, listener.Close())
	command := newCommand(address)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context has killed it.
	require.WaitUntil(t, program+" answers", func() bool {
		response, err := http.Get("http://" + address + readyPath)
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
	return address
}

// StartObjectStore starts MinIO with the named bucket, and points the variables of the AWS command line at it.
func StartObjectStore(t *testing.T, bucket string) *minio.Client {
	const accessKey, secretKey = "tester", "tester-secret"
	address := startServer(t, "minio", "/minio/health/cluster", func(address string) *exec.Cmd {
		command := exec.CommandContext(t.Context(), "minio", "server", "--quiet", "--address", address, "--certs-dir", t.TempDir(), t.TempDir())
		command.Env = append(os.Environ(), "MINIO_ROOT_USER="+accessKey, "MINIO_ROOT_PASSWORD="+secretKey, "MINIO_BROWSER=off", "MINIO_UPDATE=off", "MINIO_CI_CD=on")
		return command
	})
	t.Setenv("AWS_ENDPOINT_URL_S3", "http://"+address)
	t.Setenv("AWS_ACCESS_KEY_ID", accessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", secretKey)
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, "")})
	require.NoError(t, err)
	require.NoError(t, client.MakeBucket(t.Context(), bucket, minio.MakeBucketOptions{}))
	return client
}

// StartRegistry starts the reference OCI registry, and returns its address.
func StartRegistry(t *testing.T) string {
	return startServer(t, "docker-registry", "/v2/", func(address string) *exec.Cmd {
		configPath := filepath.Join(t.TempDir(), "config.yaml")
		config := fmt.Sprintf("version: 0.1\nstorage: {filesystem: {rootdirectory: %q}}\nhttp: {addr: %q}\n", t.TempDir(), address)
		require.NoError(t, os.WriteFile(configPath, []byte(config), 0o600))
		return exec.CommandContext(t.Context(), "docker-registry", "serve", configPath)
	})
}
