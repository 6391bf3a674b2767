package server

import "testing"

func TestRestoredPrefixIsNamedAsALoss(t *testing.T) {
	fileSizes := map[string]int64{"restored.1": 0, "stdout.1.0": 6, "stdout.2.0": 8}
	for epoch, expected := range map[uint64]string{1: missingLogsLoss, 2: ""} {
		if loss := describeLogLoss(fileSizes, epoch); loss != expected {
			t.Errorf("loss of epoch %d = %q, expected %q", epoch, loss, expected)
		}
	}
}
