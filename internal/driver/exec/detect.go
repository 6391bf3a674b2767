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
	"github.com/kobalt-orbital/umbra/internal/jobapi"
)

// maxProgramBytes bounds the part of one input that is searched.
const maxProgramBytes = 32 << 20

// socketReference matches the socket's path, and `umbra job` as a command line or as a list of arguments.
var socketReference = regexp.MustCompile(`umbra\W{1,8}job\b`)

// namesJobSocket reports whether the job's command, its environment, or an input
// that one of them names, mentions a way to request a checkpoint. The answer
// depends only on the spec, so it is the same for every instance.
func namesJobSocket(job driver.Job) bool {
	spec := job.Task.Spec
	text := strings.Join(slices.Concat(spec.Exec.Command, slices.Sorted(maps.Values(spec.Exec.Env))), " ")
	for _, input := range spec.Inputs {
		if strings.Contains(text, path.Base(input.Path)) && hasSocketReference(readProgram(filepath.Join(job.InputDirectory, input.Path))) {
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
