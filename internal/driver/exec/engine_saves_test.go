package exec

import (
	"fmt"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func (j *testJob) checkSuccess() error {
	if exit := <-j.exits; exit != (driver.Exit{}) {
		return fmt.Errorf("exit = %+v, expected success", exit)
	}
	return nil
}

func TestImageKeepsAFIFO(t *testing.T) {
	t.Parallel()
	first := startProcessScript(t, "mkfifo queue"+awaitFileScript+"test -p queue; echo kept > queue & cat queue")
	first.waitForOutput("waiting")
	second := first.saveAndStop()
	second.createFile("go")
	second.startWithEngine()
	require.NoError(t, second.checkLastLine("kept"))
}

func TestSaveTakesNoneOfTheJobsMemory(t *testing.T) {
	t.Parallel()
	j := startProcessScript(t, "seq -f /tmp/row-%g 70000 | xargs touch"+awaitFileScript+"sleep 2", func(spec *ledgerpb.Spec) { spec.MemoryBytes = 96 << 20 })
	j.waitForOutput("waiting")
	j.pause()
	j.createFile("go")
	j.Resume()
	require.ExpectedFailure(t, "process-mode-save-memory", j.checkSuccess())
}

func TestRestoreContinuesAPendingConnect(t *testing.T) {
	t.Parallel()
	first := startProcessScript(t, `python3 -uc '
import os, socket, time
server = socket.create_server(("127.0.0.1", 0), backlog=1)
clients = [socket.socket() for _ in range(4)]
for client in clients:
    client.setblocking(False)
    client.connect_ex(server.getsockname())
    time.sleep(0.1)
print("waiting")
while not os.path.exists("go"): time.sleep(0.01)
server.settimeout(10)
for _ in clients: server.accept()'`)
	first.waitForOutput("waiting")
	second := first.saveAndStop()
	second.createFile("go")
	d, e := &Driver{}, *require.Value(getEngineDriver()).engine.Load()
	e.computeRestoreTimeout = func(int64) time.Duration { return 5 * time.Second }
	d.engine.Store(&e)
	second.start(d)
	require.ExpectedFailure(t, "process-mode-pending-connect", second.checkSuccess())
}
