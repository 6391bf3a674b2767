package exec

import (
	"fmt"
	"testing"
)

func TestOnlyASuccessIsReportedWithoutAnExitFile(t *testing.T) {
	t.Parallel()
	const script = "ln -s /dev/full /umbra/mailbox/exit; exit "
	startProcessScript(t, script+"0").requireSuccess()
	// Process 1 reports a success with status 77.
	for _, code := range []int{1, 77} {
		if exit := <-startProcessScript(t, fmt.Sprint(script, code)).exits; exit.EngineFault == nil {
			t.Errorf("exit after status %d = %+v, expected an engine fault", code, exit)
		}
	}
	if exit := <-startProcessScript(t, "exit 77").exits; exit.Code != 77 {
		t.Errorf("exit = %+v, expected code 77", exit)
	}
}
