package server

import (
	"errors"
	"strings"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// firstLossStream ends a read at its first response, with that response's Loss as the error.
type firstLossStream struct {
	umbrav1.OutputService_ReadLogsServer
}

func (firstLossStream) Send(response *umbrav1.ReadLogsResponse) error {
	return errors.New(response.Loss)
}

func TestLogsBeginWithANoticeOfDroppedInstances(t *testing.T) {
	object := &storedObject{Object: &ledgerpb.Object{}}
	for index := range uint64(ledger.MaxUnsavedLogs) {
		object.UnsavedLogs = append(object.UnsavedLogs, &ledgerpb.UnsavedLogs{Epoch: index + 2})
	}
	err := (&logRelay{stream: firstLossStream{}}).relayUnsaved(t.Context(), &ledgerpb.Task{}, object)
	if err == nil || !strings.Contains(err.Error(), "any logs before epoch 2") {
		t.Errorf("first loss = %v, expected one that covers epoch 1", err)
	}
}
