package exec

import (
	"bytes"
	"io"
	"maps"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/driver/jobapi"
)

// This file applies only to the tasks that 0.1.0 accepted without a declared
// checkpoint mode. That release inferred the mode at each start and stored it
// nowhere, so only repeating the inference tells how it saved such a task's state.

const (
	// maxProgramBytes bounds the part of one input that is searched.
	maxProgramBytes = 32 << 20
	// explicitMarkerName, in the result directory, tells later instances that the job has chosen its state.
	explicitMarkerName = "explicit-checkpoints"

	restartNotice = "umbra: the job had resumed from a state that it did not checkpoint, so it starts again from an empty one\n"
)

// inferLegacyMode makes a job explicit if it starts without a state, has called before or names the job socket.
// Any other resumes from a state that was saved at an arbitrary instant, and is automatic until its first
// call. That shows that the state was not one of its choosing, and it starts again.
func (p *consistentPoints) inferLegacyMode(job driver.Job) error {
	markerPath := filepath.Join(job.ResultDirectory, explicitMarkerName)
	if _, err := os.Stat(markerPath); err == nil || namesJobSocket(job) {
		p.isExplicit = true
		return nil
	}
	entries, err := os.ReadDir(job.StateDirectory)
	p.legacyMarkerPath, p.hasImplicitState = markerPath, len(entries) > 0
	if err != nil || p.hasImplicitState {
		return err
	}
	return p.recordLegacyCall()
}

// recordLegacyCall makes a job explicit that was only inferred to be automatic.
func (p *consistentPoints) recordLegacyCall() error {
	if p.legacyMarkerPath == "" || p.isExplicit {
		return nil
	}
	err := os.WriteFile(p.legacyMarkerPath, nil, 0o600)
	p.isExplicit = err == nil
	return err
}

// socketReference matches the socket's path, and `umbra job` as a command line or as a list of arguments.
var socketReference = regexp.MustCompile(`umbra\W{1,8}job\b`)

// namesJobSocket reports whether the job's command, its environment, or an input
// that one of them names, mentions a way to request a checkpoint. The answer
// depends only on the spec, so it is the same for every instance.
func namesJobSocket(job driver.Job) bool {
	spec := job.Task.Spec
	text := strings.Join(slices.Concat(spec.Exec.Command, slices.Sorted(maps.Values(spec.Exec.Env))), " ")
	for _, input := range spec.Inputs {
		if strings.Contains(text, path.Base(input.Path)) && hasSocketReference(readProgram(job.InputSources[input.Path])) {
			return true
		}
	}
	return hasSocketReference([]byte(text))
}

// readProgram returns the start of an input. A job whose input is unreadable fails by itself.
func readProgram(path string) []byte {
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	content, _ := io.ReadAll(io.LimitReader(file, maxProgramBytes))
	return content
}

func hasSocketReference(content []byte) bool {
	return bytes.Contains(content, []byte(jobapi.SocketVariable)) || socketReference.Match(content)
}
