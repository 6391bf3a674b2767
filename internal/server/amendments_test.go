package server

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestInputWithoutDigestIsReplacedByAnyLaterUpload(t *testing.T) {
	input := &ledgerpb.Input{Artifact: "scene", SizeBytes: 6}
	task := &ledgerpb.Task{Status: ledgerpb.Status_STATUS_FAILED, SubmittedAt: 1000, FinishedAt: 2000}
	for createdAt, expected := range map[int64]bool{500: false, 9000: true} {
		if actual := isInputReplaced(task, input, &ledgerpb.Object{ReservedBytes: 6, Digest: "ab", CreatedAt: createdAt}); actual != expected {
			t.Errorf("created_at=%d: isInputReplaced = %t, expected %t", createdAt, actual, expected)
		}
	}
}
