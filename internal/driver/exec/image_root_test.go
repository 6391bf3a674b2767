package exec

import (
	osexec "os/exec"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestImageWhoseConfigurationDirectoryIsASymlinkShowsItsOwnFiles(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	// The host has /usr/lib too.
	require.NoError(t, osexec.Command("sh", "-ec", `cd $0; chmod 755 .; mkdir -p usr/bin usr/lib
		cp /bin/sh usr/bin; cp $(ldd /bin/sh | grep -o '/[^ ]*') usr/lib; cp usr/lib/ld-* usr/bin/loader; ln -s /usr/lib etc
		echo own > usr/lib/file; echo linked > usr/target; ln -s ../target usr/lib/link; echo replaced > usr/lib/passwd`, root).Run())
	spec := newLedgerSpec(`read own < /etc/file; read linked < /etc/link; read user < /etc/passwd; [ -e /etc/os-release ] || echo $own $linked ${user%%:*}`)
	spec.Exec.Command = append([]string{"loader", "--library-path", "/usr/lib", "/usr/bin/sh"}, spec.Exec.Command[1:]...)
	for _, mode := range []umbrav1.CheckpointMode{umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT, umbrav1.CheckpointMode_CHECKPOINT_MODE_PROCESS} {
		spec.CheckpointMode = mode
		j := newTestJob(t, &ledgerpb.Task{Spec: spec, Epoch: 3})
		j.Image = &driver.Image{RootDirectory: root}
		j.startWithEngine()
		require.NoError(t, j.checkLastLine("own linked job"))
	}
}
