package sandbox

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/kobalt-orbital/umbra/internal/driver/cgroup"
)

const probeLimitBytes = 64 << 20

// Probe starts, pauses and ends a trial command. Its error says why this host cannot run sandboxes.
// delegated is a Spec.Cgroup.
func Probe(allowNetwork bool, delegated cgroup.Paths) error {
	directory, err := os.MkdirTemp("", "umbra-probe")
	if err != nil {
		return err
	}
	defer os.Remove(directory)
	output, outputWriter, err := os.Pipe()
	if err != nil {
		return err
	}
	defer output.Close()
	trial, err := Start(context.Background(), Spec{
		Command: []string{"/bin/sh", "-c", "echo; exec /bin/sleep 60"}, StateDirectory: directory,
		StorageBytes: probeLimitBytes, MemoryBytes: probeLimitBytes, AllowNetwork: allowNetwork, Cgroup: delegated,
		GetLeaseExpiry: func() time.Time { return time.Now().Add(time.Minute) },
	}, outputWriter, os.Stderr)
	outputWriter.Close()
	if err != nil {
		return err
	}
	defer trial.Kill()
	trial.SetShare(1)
	_, readErr := output.Read(make([]byte, 1))
	if err := trial.Pause(context.Background()); err != nil {
		return err
	}
	if readErr != nil || trial.HasFailed() {
		exit := trial.Wait()
		return fmt.Errorf("a trial command exited with status %d (is ptrace allowed?): %s", exit.Code, exit.Failure)
	}
	return nil
}
