package agent

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
	"github.com/kobalt-orbital/umbra/internal/fault"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func mustOpenExitLog(t testing.TB, directory string, injector *fault.Injector) *exitLog {
	t.Helper()
	log, err := openExitLog(directory, injector)
	if err != nil {
		t.Fatal(err)
	}
	return log
}

func saveExits(t testing.TB, log *exitLog, firstID, endID uint64) {
	t.Helper()
	for id := firstID; id < endID; id++ {
		log.saveExit("p0-c0", &ledgerpb.ExitReport{Instance: &ledgerpb.Instance{TaskId: id, Epoch: 1}})
	}
	if err := log.flush(0); err != nil {
		t.Fatal(err)
	}
}

func expectSavedExitCount(t *testing.T, directory string, expected int) {
	t.Helper()
	if actual := len(mustOpenExitLog(t, directory, nil).groupByCell()["p0-c0"]); actual != expected {
		t.Fatalf("saved exits = %d, expected %d", actual, expected)
	}
}

func TestRecordIsDurableBeforeAnEarlierPointIsDeleted(t *testing.T) {
	directory := t.TempDir()
	c := &cell{name: "p0-c0", store: checkpoint.NewStore(t.TempDir()), agent: &agent{exits: mustOpenExitLog(t, directory, nil)}}
	c.agent.Logger = slog.New(slog.DiscardHandler)
	c.agent.exits.saveExit(c.name, &ledgerpb.ExitReport{Instance: &ledgerpb.Instance{TaskId: 1, Epoch: 1}})

	c.releaseObsoletePoint(t.Context(), &core.Operation{ID: 1, Obsolete: &ledgerpb.Content{Epoch: 1, Sequence: 1}})

	expectSavedExitCount(t, directory, 1)
}

func TestExitLogContinuesAfterTornRecord(t *testing.T) {
	directory := t.TempDir()
	log := mustOpenExitLog(t, directory, nil)
	saveExits(t, log, 0, 2)
	saveExits(t, log, 2, 3)
	status, err := os.Stat(log.path)
	if err != nil {
		t.Fatal(err)
	}
	if err := os.Truncate(log.path, status.Size()-1); err != nil {
		t.Fatal(err)
	}
	expectSavedExitCount(t, directory, 2)
	saveExits(t, mustOpenExitLog(t, directory, nil), 3, 5)
	expectSavedExitCount(t, directory, 4)
}

func TestExitLogRetriesAfterFullDisk(t *testing.T) {
	directory, injector := t.TempDir(), fault.NewInjector()
	log := mustOpenExitLog(t, directory, injector)
	saveExits(t, log, 0, 1)
	injector.SetState(fault.State{DiskFull: true})
	log.saveExit("p0-c0", &ledgerpb.ExitReport{Instance: &ledgerpb.Instance{TaskId: 1}})
	if err := log.flush(0); err == nil {
		t.Fatal("flush succeeded on a full disk")
	}
	injector.SetState(fault.State{})
	saveExits(t, log, 0, 0)
	expectSavedExitCount(t, directory, 2)
}

func TestExitLogSkipsRecentExitsAndDropsObsoleteOnes(t *testing.T) {
	directory := t.TempDir()
	log := mustOpenExitLog(t, directory, nil)
	log.saveExit("p0-c0", &ledgerpb.ExitReport{Instance: &ledgerpb.Instance{}})
	if err := log.flush(time.Hour); err != nil {
		t.Fatal(err)
	}
	expectSavedExitCount(t, directory, 0)
	saveExits(t, log, 0, 2*minObsoleteExits)
	for id := range uint64(2 * minObsoleteExits) {
		log.forgetExit("p0-c0", id)
	}
	saveExits(t, log, 0, 1)
	expectSavedExitCount(t, directory, 1)
}

func TestDataDirectoryKeepsItsIdentityAndAdmitsOneAgent(t *testing.T) {
	path := t.TempDir()
	first, err := openDataDirectory(path)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := openDataDirectory(path); err == nil || !strings.Contains(err.Error(), "another agent") {
		t.Errorf("error of a second open = %v, expected it to name another agent", err)
	}
	first.close()
	identityPath := filepath.Join(path, identityFileName)
	if id, err := loadDiskID(identityPath); err != nil || id != first.diskID {
		t.Errorf("disk ID after a restart = %d, %v, expected %d", id, err, first.diskID)
	}
	for content, isRefused := range map[string]bool{`{"version":1,"disk`: false, `{"version":2,"disk_id":"5"}`: true} {
		if err := os.WriteFile(identityPath, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if id, err := loadDiskID(identityPath); (err != nil) != isRefused || id == first.diskID {
			t.Errorf("disk ID from %s = %d, %v, expected a refusal = %v or else a new ID", content, id, err, isRefused)
		}
	}
}

func FuzzDecodeExitLog(f *testing.F) {
	log := mustOpenExitLog(f, f.TempDir(), nil)
	saveExits(f, log, 0, 3)
	encoded, err := os.ReadFile(log.path)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(encoded)
	f.Add([]byte(exitLogMagic + "2\n"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		reports, err := decodeExitLog(encoded)
		if isOtherVersion := strings.HasPrefix(string(encoded), exitLogMagic+"2\n"); isOtherVersion && err == nil {
			t.Error("a log of version 2 was accepted")
		}
		for _, report := range reports {
			if report.GetExit().GetInstance() == nil {
				t.Errorf("report %v names no instance", report)
			}
		}
	})
}

func TestRewriteOfExitLogKeepsATaskWhoseRecordIsRecent(t *testing.T) {
	directory := t.TempDir()
	saveExits(t, mustOpenExitLog(t, directory, nil), 0, 2)
	log := mustOpenExitLog(t, directory, nil)
	log.saveExit("p0-c0", &ledgerpb.ExitReport{Instance: &ledgerpb.Instance{TaskId: 1, Epoch: 1}, ExitCode: 1})

	if err := log.flush(time.Hour); err != nil {
		t.Fatal(err)
	}

	expectSavedExitCount(t, directory, 2)
}
