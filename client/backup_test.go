package client

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
)

// interruptedBackupService loses its quorum during the first backup.
type interruptedBackupService struct {
	umbrav1.UnimplementedBackupServiceServer
	callCount atomic.Int64
}

func (s *interruptedBackupService) CreateBackup(_ *umbrav1.CreateBackupRequest, stream umbrav1.BackupService_CreateBackupServer) error {
	if s.callCount.Add(1) > 1 {
		return stream.Send(&umbrav1.CreateBackupResponse{Data: []byte("complete")})
	}
	_ = stream.Send(&umbrav1.CreateBackupResponse{Data: []byte("a longer, interrupted backup")})
	return status.Error(codes.Unavailable, "no leader")
}

func TestBackupStartsAgainAfterAnOutage(t *testing.T) {
	c := connectTo(t, &fakeServer{backups: &interruptedBackupService{}})
	file := require.Value(os.Create(filepath.Join(t.TempDir(), "backup")))
	defer file.Close()

	require.NoError(t, c.DownloadBackup(t.Context(), file))

	if content := string(require.Value(os.ReadFile(file.Name()))); content != "complete" {
		t.Errorf("content = %q, expected only the second backup", content)
	}
}
