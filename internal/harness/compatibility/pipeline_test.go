package compatibility

import (
	"path/filepath"
	"strings"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

// writerScript checkpoints a hard link to a FIFO, which needs format 2 of a version file. It finishes only after a resume.
const writerScript = `
if [ -p link ] && [ link -ef fifo ]; then
	echo "$WORD ${#PADDING}" > word.txt
else
	mkfifo fifo && ln fifo link && umbra job checkpoint && sleep 1h
fi`

// startPipeline stores what releases after 0.1.0 added: a group, a dependency, an amended large spec and encrypted env values.
func (c storedCluster) startPipeline() {
	submit := []string{"task", "submit", "--tenant", clustertest.TenantName, "--group", "pipeline", "--power", "10W", "--duration", "2h", "--deadline", "2100-01-01T00:00:00Z", "--checkpoints", "explicit"}
	c.run(append(submit, "--id", "writer", "--env", "WORD=umbra", "--env", "PADDING="+strings.Repeat("x", 2000), "--output", "word.txt", "--", "sh", "-c", writerScript)...)
	c.run(append(submit, "--id", "reader", "--input-task", "writer", "--", "cat", "/umbra/inputs/writer/word.txt")...)
	c.run("task", "update", "writer", "--tenant", clustertest.TenantName, "--deadline", "2099-01-01T00:00:00Z")
	require.WaitUntil(c.t, "the writer has a checkpoint", func() bool { return c.getTask("writer").Checkpoint != nil })
}

func (c storedCluster) checkPipelineFinishes() {
	c.run("task", "wait", "--tenant", clustertest.TenantName, "--group", "pipeline")
	if actual, expected := c.run("task", "logs", "reader", "--tenant", clustertest.TenantName), "umbra 2000\n"; actual != expected {
		c.t.Errorf("logs = %q, expected %q", actual, expected)
	}
}

// adoptSealingKeys gives the stopped server the keys of stored, which encrypted the stored env values.
func (c storedCluster) adoptSealingKeys(stored directory.Directory) {
	if len(stored.SealingKeys) == 0 {
		return
	}
	current, err := directory.Load(c.getServerCredentialsDirectory())
	c.require(err)
	current.SealingKeys = stored.SealingKeys
	current.Revision = max(current.Revision, stored.Revision) // A higher one would replace the other keys.
	c.require(current.Save(c.getServerCredentialsDirectory()))
}

func (c storedCluster) getServerCredentialsDirectory() string {
	return filepath.Join(filepath.Dir(c.ConfigPath), "credentials", "server-0")
}
