package checkpoint

import (
	"os"
	"path/filepath"
	"testing"
)

func TestKeptLogsOfTwoInstancesAreMerged(t *testing.T) {
	store := NewStore(t.TempDir())
	for _, files := range []map[string]string{
		{"stdout.1.0": "saved", "stdout.2.0": "saved, unsaved"},
		{"stdout.1.0": "saved, unsaved", "stdout.2.0": "saved", "stdout.4.0": "later"},
	} {
		directory := t.TempDir()
		for name, content := range files {
			if err := os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		if err := store.KeepLogs(testObject, directory); err != nil {
			t.Fatal(err)
		}
	}
	for name, expected := range map[string]string{"stdout.1.0": "saved, unsaved", "stdout.2.0": "saved, unsaved", "stdout.4.0": "later"} {
		if actual, err := os.ReadFile(filepath.Join(store.GetLogDirectory(testObject), name)); string(actual) != expected {
			t.Errorf("%s = %q, error = %v, expected %q", name, actual, err, expected)
		}
	}
}
