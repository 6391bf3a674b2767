package exec

import (
	"fmt"
	"testing"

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
	j := startProcessScript(t, "for n in $(seq 7); do seq -f /tmp/row-$n%g 10000 | xargs touch; echo batch $n; done"+awaitFileScript+"sleep 2", func(spec *ledgerpb.Spec) { spec.MemoryBytes = 96 << 20 })
	for index := range 7 { // On a loaded host, all batches take longer than one wait.
		j.waitForOutput(fmt.Sprint("batch ", index+1))
	}
	j.waitForOutput("waiting")
	j.pause()
	j.createFile("go")
	j.Resume()
	require.NoError(t, j.checkSuccess())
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
	require.NoError(t, first.moveAndRelease().checkSuccess())
}

func TestRestoredJobReusesPortsInTimeWait(t *testing.T) {
	t.Parallel()
	first := startProcessScript(t, `python3 -uc '
import os, socket, time
server = socket.create_server(("127.0.0.1", 0))
def connect_all():
    for port in range(5000, 5020):
        with socket.create_connection(server.getsockname(), 30, ("127.0.0.1", port)) as client:
            server.accept()[0].close()
            client.recv(1)
    time.sleep(1)
connect_all()
print("waiting")
while not os.path.exists("go"): time.sleep(0.01)
connect_all()'`)
	first.waitForOutput("waiting")
	require.NoError(t, first.moveAndRelease().checkSuccess())
}
