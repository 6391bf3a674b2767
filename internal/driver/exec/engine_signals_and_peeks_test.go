package exec

import (
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestPeekInTheEngineReturnsEachByteOnce(t *testing.T) {
	t.Parallel()
	script := buildWriteScript("peek.py") + "python3 peek.py"
	require.NoError(t, startScript(t, "touch go; "+script).checkLastLine("wrong: []"))
	first := startProcessScript(t, script)
	first.waitForOutput("waiting")
	require.NoError(t, first.moveAndRelease().checkLastLine("wrong: []"))
}

func TestSignalDuringAPauseOfTheEngineInterruptsOnlyTheMainThread(t *testing.T) {
	t.Parallel()
	j := startProcessScript(t, buildWriteScript("signal_receiver.c")+"gcc -pthread signal_receiver.c; ./a.out")
	j.waitForOutput("waiting")
	const alarmInterval = 20 * time.Millisecond
	for range 5 {
		j.pause()
		time.Sleep(alarmInterval)
		j.Resume()
		time.Sleep(alarmInterval)
	}
	require.NoError(t, j.moveAndRelease().checkLastLine("0 misdirected, 0 short"))
}
