package inputs_test

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/fstest"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
	"github.com/kobalt-orbital/umbra/internal/harness/imagetest"
	"github.com/kobalt-orbital/umbra/internal/harness/recording"
)

type testCluster struct{ *clustertest.Cluster }

func newSpec(script string, artifacts ...string) *umbrav1.TaskSpec {
	spec := &umbrav1.TaskSpec{
		PowerWatts: 20, Duration: durationpb.New(time.Minute), Deadline: timestamppb.New(time.Now().Add(time.Hour)), MemoryBytes: 256 << 20,
		Driver: &umbrav1.TaskSpec_Exec{Exec: &umbrav1.ExecJob{Command: []string{"sh", "-c", script}}},
	}
	for _, name := range artifacts {
		spec.Inputs = append(spec.Inputs, &umbrav1.Input{Artifact: name})
	}
	return spec
}

// download returns the status and the body of a plain GET.
func (c testCluster) download(t *testing.T, token, pathAndQuery string) (int, string) {
	request := require.Value(http.NewRequestWithContext(t.Context(), http.MethodGet, c.Config.Endpoints[0]+pathAndQuery, nil))
	request.Header.Set("Authorization", "Bearer "+token)
	transport := &http.Transport{TLSClientConfig: require.Value(c.Config.LoadTLS()), DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	return response.StatusCode, string(require.Value(io.ReadAll(response.Body)))
}

// finishTask waits for a task, and requires it to succeed with the expected logs.
func (c testCluster) finishTask(t *testing.T, requestID, expectedLogs string) *umbrav1.Task {
	t.Helper()
	task := require.Value(c.Tenant.Wait(t.Context(), "", requestID, nil))
	_, logs := c.download(t, c.Config.TenantTokens[clustertest.TenantName], "/v1/logs?request_id="+requestID)
	if task.State != umbrav1.TaskState_TASK_STATE_SUCCEEDED || logs != expectedLogs {
		t.Fatalf("%s: state = %s, failure = %q, logs = %q, expected success with %q", requestID, task.State, task.Failure, logs, expectedLogs)
	}
	return task
}

func (c testCluster) runTask(t *testing.T, requestID string, spec *umbrav1.TaskSpec, expectedLogs string) *umbrav1.Task {
	t.Helper()
	require.Value(c.Tenant.Submit(t.Context(), requestID, spec))
	return c.finishTask(t, requestID, expectedLogs)
}

func TestInputsOnARunningCluster(t *testing.T) {
	shape := devcluster.NewShape(4, 3)
	shape.ServerCount, shape.CellsPerProcess = 1, 6
	c := testCluster{clustertest.Start(t, shape)}
	if reason := require.Value(c.Operator.Fleet.GetCell(t.Context(), &umbrav1.GetCellRequest{Cell: "p0-c0"})).Cell.ExecUnavailable; reason != "" {
		sandboxtest.SkipIfUnavailable(t, errors.New(reason))
	}
	// It runs first, because it measures a cell's reserved storage, which falls for a while after each of the others.
	t.Run("unpacked storage", c.testUnpackedStorage)
	for name, test := range map[string]func(*testing.T){
		"shared input": c.testSharedInput, "directory": c.testDirectory, "image": c.testImage,
		"secret": c.testSecret, "unusual local files": c.testUnusualLocalFiles, "downloads and usage": c.testDownloadsAndUsage,
		"times": c.testInputTimes, "long path": c.testLongPath, "locks and change times": c.testJobsShareNoLockOrChangeTime,
	} {
		t.Run(name, test)
	}
}

func (c testCluster) testSharedInput(t *testing.T) {
	content := make([]byte, 8<<20)
	require.Value(rand.NewChaCha8([32]byte{}).Read(content))
	artifact := require.Value(c.Tenant.UploadArtifact(t.Context(), "", "shared", bytes.NewReader(content), int64(len(content)), nil))
	expectedLogs := fmt.Sprintf("%x  -\n", sha256.Sum256(content))
	simulator := require.Value(recording.DialSimulator(c.Config))
	defer simulator.Connection.Close()
	observations := require.Value(simulator.Observe(t.Context(), &umbrav1.ObserveRequest{}))
	require.Value(observations.Recv())
	const cellCount, jobsPerCell = 12, 2
	for index := range cellCount * jobsPerCell {
		spec := newSpec("sha256sum < /umbra/inputs/shared", "shared")
		spec.Cells = []string{fmt.Sprintf("p%d-c%d", index%cellCount/3, index%3)}
		require.Value(c.Tenant.Submit(t.Context(), fmt.Sprint("shared-", index), spec))
	}
	var transferredBytes int64
	for index := range cellCount * jobsPerCell {
		transferredBytes += c.finishTask(t, fmt.Sprint("shared-", index), expectedLogs).TransferredBytes
	}
	if expected := int64((cellCount - len(artifact.Holders)) * len(content)); transferredBytes < expected || transferredBytes > expected+1<<20 {
		t.Errorf("transferred bytes = %d, expected %d: once for each cell that is no holder", transferredBytes, expected)
	}
	bytesFromOtherPlatforms := map[string]int64{}
	for meteredBytes := int64(0); meteredBytes < transferredBytes; {
		for _, transfer := range require.Value(observations.Recv()).Transfers {
			meteredBytes += transfer.ByteCount
			if platform := transfer.TargetCell[:2]; platform != transfer.SourceCell[:2] {
				bytesFromOtherPlatforms[platform] += transfer.ByteCount
			}
		}
	}
	for platform, byteCount := range bytesFromOtherPlatforms {
		if byteCount > int64(len(content))*3/2 {
			t.Errorf("%s received %d bytes from other platforms, expected the %d of the input once", platform, byteCount, len(content))
		}
	}
	if task := c.runTask(t, "shared-anywhere", newSpec("sha256sum < /umbra/inputs/shared", "shared"), expectedLogs); task.TransferredBytes > 1<<20 {
		t.Errorf("a later task transferred %d bytes, expected a cached input", task.TransferredBytes)
	}
}

func (c testCluster) testDirectory(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "scenes")
	require.NoError(t, os.MkdirAll(filepath.Join(directory, "a b", "empty"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "a b", "file"), []byte("content\n"), 0o600))
	require.NoError(t, os.Symlink("a b/file", filepath.Join(directory, "link")))
	require.Value(c.RunCommand(t, "artifact", "upload", "--tenant", clustertest.TenantName, directory+"/"))
	c.runTask(t, "directory", newSpec(`cd /umbra/inputs/scenes; cat link; ls "a b"; (echo x > link) 2>/dev/null || echo read-only`, "scenes"), "content\nempty\nfile\nread-only\n")

	require.Value(c.Tenant.UploadArchive(t.Context(), "", "malformed", strings.NewReader("no archive"), 10, nil))
	require.Value(c.Tenant.Submit(t.Context(), "malformed", newSpec("true", "malformed")))
	if task := require.Value(c.Tenant.Wait(t.Context(), "", "malformed", nil)); !strings.Contains(task.Failure, `input "malformed"`) || task.Epoch != 1 {
		t.Errorf("failure = %q in epoch %d, expected the first attempt to name the input", task.Failure, task.Epoch)
	}
}

func (c testCluster) testImage(t *testing.T) {
	image := imagetest.Build(t, []string{"PATH=/bin", "FROM_IMAGE=yes", "REPLACED=image"}, imagetest.BuildProgramLayer(t, "sh", "ls"))
	require.Value(c.RunCommand(t, "artifact", "upload", "--tenant", clustertest.TenantName, imagetest.WriteLayout(t, image), "--name", "image"))
	spec := newSpec("echo $FROM_IMAGE $REPLACED; ls /bin; ls /umbra/inputs")
	spec.Image, spec.GetExec().Env = "image", map[string]string{"REPLACED": "spec"}
	if task := c.runTask(t, "image", spec, "yes spec\nls\nsh\n"); task.Spec.Image != "image" || len(task.Spec.Inputs) > 0 {
		t.Errorf("spec = %v, expected the image and no input", task.Spec)
	}
}

func (c testCluster) testUnusualLocalFiles(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "caf\xe9")
	require.NoError(t, errors.Join(os.Mkdir(directory, 0o700), os.WriteFile(directory+"/\xe8", []byte("content"), 0o600),
		os.Symlink("\xe8", directory+"/link"), syscall.Mkfifo(directory+"/fifo", 0o600)))
	require.Value(c.RunCommand(t, "artifact", "upload", "--tenant", clustertest.TenantName, filepath.Dir(directory), "--name", "unusual"))
	c.runTask(t, "unusual", newSpec(`cat /umbra/inputs/unusual/$(printf 'caf\351')/*`, "unusual"), "contentcontent")
}

func (c testCluster) testUnpackedStorage(t *testing.T) {
	const unpackedBytes, cellName = 32 << 20, "p3-c2"
	var archive bytes.Buffer
	compressor := gzip.NewWriter(&archive)
	writer := tar.NewWriter(compressor)
	require.NoError(t, writer.AddFS(fstest.MapFS{"zeros": {Data: make([]byte, unpackedBytes)}}))
	require.NoError(t, errors.Join(writer.Close(), compressor.Close()))
	require.Value(c.Tenant.UploadArchive(t.Context(), "", "zeros", bytes.NewReader(archive.Bytes()), int64(archive.Len()), nil))
	getCell := func() *umbrav1.Cell {
		return require.Value(c.Operator.Fleet.GetCell(t.Context(), &umbrav1.GetCellRequest{Cell: cellName})).Cell
	}
	initialBytes := getCell().ReservedStorageBytes
	spec := newSpec("sleep 60", "zeros")
	spec.Cells, spec.StateBytes, spec.CheckpointMode = []string{cellName}, 1, umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT
	require.Value(c.Tenant.Submit(t.Context(), "unpacked", spec))
	require.WaitUntil(t, "the cell counts the unpacked input", func() bool { return getCell().ReservedStorageBytes >= initialBytes+unpackedBytes })

	require.Value(c.Tenant.Tasks.CancelTask(t.Context(), &umbrav1.CancelTaskRequest{RequestId: "unpacked"}))
	require.WaitUntil(t, "the cell no longer counts it", func() bool { return getCell().ReservedStorageBytes < initialBytes+unpackedBytes })
}

func (c testCluster) testSecret(t *testing.T) {
	const value = "value-that-only-the-job-sees"
	spec := newSpec(`printf %s "$TOKEN" | sha256sum`)
	spec.GetExec().Secrets = map[string]string{"TOKEN": value}
	task := c.runTask(t, "secret", spec, fmt.Sprintf("%x  -\n", sha256.Sum256([]byte(value))))
	for _, seen := range []*umbrav1.Task{task, require.Value(c.Tenant.Submit(t.Context(), "secret", spec))} {
		if strings.Contains(seen.String(), value) {
			t.Errorf("the tenant got the secret back: %v", seen)
		}
	}
	for _, process := range c.Processes {
		require.NoError(t, filepath.WalkDir(process.DataDirectory, func(path string, entry os.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(value)) {
					t.Errorf("%s holds the secret", path)
				}
			}
			return nil
		}))
	}
}

func (c testCluster) testDownloadsAndUsage(t *testing.T) {
	spec := newSpec("echo 0123456789 > out; echo first; head -c 100000000 /dev/zero | sha256sum > /dev/null; sleep 0.5; echo second >&2")
	spec.OutputPaths = []string{"out"}
	task := c.runTask(t, "downloads", spec, "first\nsecond\n")
	usage := require.Value(c.Tenant.Tenants.GetTenant(t.Context(), &umbrav1.GetTenantRequest{})).Usage
	if cpuTime := task.CpuTime.AsDuration(); cpuTime < 20*time.Millisecond || task.PeakMemoryBytes == 0 || usage.CpuSeconds < cpuTime.Seconds() {
		t.Errorf("cpu_time = %s, peak_memory_bytes = %d, tenant's usage = %v, expected measurements", cpuTime, task.PeakMemoryBytes, usage)
	}
	token := c.Config.TenantTokens[clustertest.TenantName]
	for _, test := range []struct {
		token, path, expectedBody string
		expectedStatus            int
	}{
		{token, "/v1/output?request_id=downloads&name=out&offset=4", "456789\n", http.StatusOK},
		{token, "/v1/logs?request_id=downloads&stream=stdout&tail=3", "st\n", http.StatusOK},
		{token, "/v1/logs?request_id=downloads&tail=0", "", http.StatusOK},
		{token, "/v1/logs?request_id=downloads&stream=stderr&follow=true", "second\n", http.StatusOK},
		{token, "/v1/output?request_id=downloads&name=other", "", http.StatusNotFound},
		{token, "/v1/logs?request_id=downloads&tail=-1", "", http.StatusBadRequest},
		{"", "/v1/logs?request_id=downloads", "", http.StatusUnauthorized},
		{c.Config.TenantTokens["example"], "/v1/logs?request_id=downloads&tenant=" + clustertest.TenantName, "", http.StatusForbidden},
	} {
		if status, body := c.download(t, test.token, test.path); status != test.expectedStatus || status == http.StatusOK && body != test.expectedBody {
			t.Errorf("GET %s = %d %q, expected %d %q", test.path, status, body, test.expectedStatus, test.expectedBody)
		}
	}
}
