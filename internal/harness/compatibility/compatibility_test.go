// Package compatibility checks that this code opens the data of every release.
package compatibility

import (
	"archive/zip"
	"errors"
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

var release = flag.String("record", "", "write testdata/`RELEASE`.zip from this code")

const (
	artifactContent = "umbra\npenumbra\nantumbra\n"
	sortedContent   = "antumbra\npenumbra\numbra\n"
	year            = 365 * 24 * time.Hour
)

// storedCluster is a cluster of one server and three cells, acting for the test tenant.
type storedCluster struct {
	*clustertest.Cluster
	t *testing.T
}

func startCluster(t *testing.T) storedCluster {
	shape := devcluster.NewShape(3, 1)
	shape.ServerCount = 1
	c := storedCluster{clustertest.Start(t, shape), t}
	// The upload gives the directory the revision of a stored one, whose keys would otherwise replace its own.
	_, err := c.Tenant.UploadArtifact(t.Context(), "", "words", strings.NewReader(artifactContent), int64(len(artifactContent)), nil)
	c.require(err)
	return c
}

func (c storedCluster) require(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c storedCluster) run(arguments ...string) string {
	c.t.Helper()
	output, err := c.RunCommand(c.t, arguments...)
	c.require(err)
	return output
}

func (c storedCluster) getTask(requestID string) *umbrav1.Task {
	c.t.Helper()
	response, err := c.Tenant.Tasks.GetTask(c.t.Context(), &umbrav1.GetTaskRequest{RequestId: requestID})
	c.require(err)
	return response.Task
}

// stopNodes stops the server and the agents, and returns them.
func (c storedCluster) stopNodes(stop func(*devcluster.Process)) (nodes []*devcluster.Process) {
	for _, process := range c.Processes {
		if process.Role != devcluster.RoleSimulator {
			stop(process)
			nodes = append(nodes, process)
		}
	}
	return nodes
}

func newSpec(duration time.Duration) *umbrav1.TaskSpec {
	return &umbrav1.TaskSpec{
		PowerWatts: 50, Duration: durationpb.New(duration), Deadline: timestamppb.New(time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC)),
		StateBytes: 8_000, CheckpointInterval: durationpb.New(time.Second), Driver: &umbrav1.TaskSpec_Synthetic{Synthetic: &umbrav1.SyntheticJob{}},
	}
}

func TestRecordRelease(t *testing.T) {
	if *release == "" {
		t.Skip("pass -record RELEASE to add a release's data")
	}
	c, ctx := startCluster(t), t.Context()
	c.run("cluster", "policy", "--task-retention", "3650d", "--object-retention", "3650d")
	c.run("task", "submit", "--tenant", clustertest.TenantName, "--id", "sorted", "--power", "10W", "--duration", "1m", "--deadline", "1h",
		"--input", "words", "--output", "sorted.txt", "--wait", "--", "sh", "-c", "sort /umbra/inputs/words | tee sorted.txt")
	// The restart leaves the records above in the store, and the kill those below only in the log.
	server := c.FindProcess("server-0")
	server.Stop()
	c.require(server.Start(ctx))
	_, err := c.Tenant.Submit(ctx, "running", newSpec(year))
	c.require(err)
	require.WaitUntil(t, "the job has two checkpoints", func() bool { return c.getTask("running").Checkpoint.GetOutputCount() >= 2 })
	c.startPipeline()
	c.createSchedule()
	c.startShiftingJob()

	content := t.TempDir()
	c.recordPages(content)
	c.recordData(content, filepath.Join("testdata", *release+".zip"))
}

// recordData kills the nodes, and archives the directory content with their data, a backup and the credentials.
func (c storedCluster) recordData(content, archivePath string) {
	c.run("backup", "create", filepath.Join(content, "ledger.backup"))
	for _, node := range c.stopNodes((*devcluster.Process).Kill) {
		c.require(filepath.WalkDir(node.DataDirectory, removeSpecialFile))
		c.require(os.CopyFS(filepath.Join(content, "data", node.Name), os.DirFS(node.DataDirectory)))
	}
	c.require(os.CopyFS(filepath.Join(content, "credentials"), os.DirFS(c.getServerCredentialsDirectory())))
	file, err := os.OpenFile(archivePath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	c.require(err)
	archive := zip.NewWriter(file)
	c.require(errors.Join(archive.AddFS(os.DirFS(content)), archive.Close(), file.Close()))
}

// removeSpecialFile removes a socket or a FIFO of a killed job, which an archive cannot hold.
func removeSpecialFile(path string, entry fs.DirEntry, err error) error {
	if err != nil || entry.IsDir() || entry.Type().IsRegular() {
		return err
	}
	return os.Remove(path)
}

func TestEveryReleasedDataDirectoryOpens(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.zip")
	if err != nil || len(paths) == 0 {
		t.Fatalf("archives = %v, error = %v, expected at least one release", paths, err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t)
			content := c.openRecording(path)

			c.checkFinishedWork()
			require.WaitUntil(t, "the stored job resumes and commits a later output", func() bool {
				checkpoint := c.getTask("running").Checkpoint
				return checkpoint.GetEpoch() > 1 && checkpoint.GetOutputCount() > 2
			})
			c.run("backup", "verify", filepath.Join(content, "ledger.backup"))
			_, err := pki.LoadCredentials(filepath.Join(content, "credentials"))
			c.require(err)
			if filepath.Base(path) != "0.1.0.zip" {
				c.checkPipelineFinishes()
				c.checkPages(content)
			}
			if !slices.Contains([]string{"0.1.0.zip", "c299a07.zip", "0.2.0.zip"}, filepath.Base(path)) {
				c.checkScheduleRuns()
				c.checkShiftedFile()
			}
		})
	}
}

// openRecording restarts the nodes on the data in the archive at path, and returns the directory with its content.
func (c storedCluster) openRecording(path string) string {
	archive, err := zip.OpenReader(path)
	c.require(err)
	defer archive.Close()
	content := c.t.TempDir()
	c.require(os.CopyFS(content, archive))
	storedDirectory, err := directory.Load(filepath.Join(content, "credentials"))
	c.require(err)
	c.replaceData(os.DirFS(content), storedDirectory)
	return content
}

// replaceData restarts the nodes on stored data directories. They keep their new credentials, since stored ones expire.
func (c storedCluster) replaceData(content fs.FS, storedDirectory directory.Directory) {
	nodes := c.stopNodes((*devcluster.Process).Stop)
	c.adoptSealingKeys(storedDirectory)
	for _, node := range nodes {
		stored, err := fs.Sub(content, "data/"+node.Name)
		c.require(errors.Join(err, os.RemoveAll(node.DataDirectory), os.CopyFS(node.DataDirectory, stored)))
		c.require(node.Start(c.t.Context()))
	}
}

func (c storedCluster) checkFinishedWork() {
	if task := c.getTask("sorted"); task.State != umbrav1.TaskState_TASK_STATE_SUCCEEDED || task.Decision.GetVersion() != 1 {
		c.t.Errorf("task = %v, expected it to have succeeded under its first decision", task)
	}
	downloads := c.t.TempDir()
	c.run("task", "outputs", "sorted", "--tenant", clustertest.TenantName, "--output", downloads)
	_, err := c.Tenant.DownloadArtifact(c.t.Context(), "", "words", filepath.Join(downloads, "words"), nil)
	c.require(err)
	for name, expected := range map[string]string{"sorted.txt": sortedContent, "words": artifactContent} {
		if actual, err := os.ReadFile(filepath.Join(downloads, name)); string(actual) != expected {
			c.t.Errorf("%s = %q (error %v), expected %q", name, actual, err, expected)
		}
	}
	if logs := c.run("task", "logs", "sorted", "--tenant", clustertest.TenantName); logs != sortedContent {
		c.t.Errorf("logs = %q, expected %q", logs, sortedContent)
	}
}
