package sandbox

import (
	"strings"
	"testing"
	"time"
)

func TestCPUTimeIncludesChildrenThatNobodyReaps(t *testing.T) {
	clock, err := openTaskClock()
	if err != nil {
		t.Skip("the sandbox does not require this of its host: ", err)
	}
	clock.file.Close()
	p := startProgram(t, `
import signal
signal.signal(signal.SIGCHLD, signal.SIG_IGN)
reader, writer = os.pipe()
total, started_at = 0, time.monotonic()
while total < 1e9 or time.monotonic() < started_at + 3:
    if os.fork() == 0:
        while time.process_time() < 0.005: pass
        os.write(writer, b"%20d" % time.process_time_ns())
        os._exit(0)
    total += int(os.read(reader, 20))
print(total)`, 1<<30, 1<<20)
	p.requireSuccess()
	usage, _ := p.GetUsage()
	if childTime := time.Duration(parseInteger(strings.TrimSpace(p.readOutput()))); usage.CPUTime < childTime*9/10 {
		t.Errorf("CPU time = %v, expected at least that of the children, %v", usage.CPUTime, childTime)
	}
}
