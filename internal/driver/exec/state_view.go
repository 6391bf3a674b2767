package exec

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"strings"
	"syscall"

	"github.com/kobalt-orbital/umbra/internal/driver/sandbox"
)

// maxSymlinkCount is the kernel's limit for one path.
const maxSymlinkCount = 40

// stateView is a state directory with its symlinks as the job sees them. [os.Root] alone refuses
// every absolute target, also one below sandbox.WorkingDirectory. It implements [fs.StatFS].
type stateView struct{ root *os.Root }

func (v stateView) Open(name string) (fs.File, error) {
	file, err := v.openFile(name)
	if err != nil {
		return nil, err
	}
	return file, nil
}

func (v stateView) openFile(name string) (*os.File, error) {
	resolved, err := v.resolvePath(name)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: name, Err: err}
	}
	return v.root.Open(resolved)
}

func (v stateView) Stat(name string) (fs.FileInfo, error) {
	resolved, err := v.resolvePath(name)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: name, Err: err}
	}
	return v.root.Stat(resolved)
}

// resolvePath returns the path without symlinks that name leads to.
func (v stateView) resolvePath(name string) (string, error) {
	resolved, remainder := ".", name
	for symlinkCount := 0; remainder != ""; {
		var component string
		component, remainder, _ = strings.Cut(remainder, "/")
		target, err := v.root.Readlink(path.Join(resolved, component))
		relativeTarget, isFromRoot := strings.CutPrefix(target+"/", sandbox.WorkingDirectory+"/")
		switch {
		case errors.Is(err, syscall.EINVAL): // It is no symlink.
			resolved = path.Join(resolved, component)
			continue
		case err != nil:
			return "", errors.Unwrap(err)
		case path.IsAbs(target) && !isFromRoot:
			return "", errors.New("a symlink leads out of the state directory")
		case symlinkCount == maxSymlinkCount:
			return "", syscall.ELOOP
		case isFromRoot:
			resolved = "."
		}
		symlinkCount++
		remainder = relativeTarget + remainder
	}
	return resolved, nil
}
