package sandbox

import (
	"errors"
	"os"
	"path"

	"github.com/kobalt-orbital/umbra/internal/driver/initprocess"
)

// An image may lack the loader and the libraries that the executable needs, and also a shell. Its variables, such as
// LD_PRELOAD, are meant for its own loader. So the launcher is a static program, which runs the executable with the host's loader.
const (
	// LauncherDirectory must precede the directory of ExecutablePath in the PATH of a job with a Spec.RootDirectory.
	LauncherDirectory = "/umbra/launcher"
	launcherPath      = LauncherDirectory + "/umbra"
)

// getLoaderPath returns the path of spec.Loader in the sandbox.
func getLoaderPath(spec Spec) string { return path.Join(libraryDirectory, path.Base(spec.Loader)) }

// createLauncher writes the launcher below the current directory, if the executable needs it.
func createLauncher(spec Spec) error {
	if spec.Loader == "" {
		return nil
	}
	launcher := initprocess.BuildLauncher([...]string{getLoaderPath(spec), "--library-path", libraryDirectory, ExecutablePath})
	return errors.Join(os.MkdirAll("."+LauncherDirectory, 0o755), os.WriteFile("."+launcherPath, launcher, 0o755))
}
