package sandbox

import (
	"errors"
	"os"
	"path"
	"slices"
)

// An image may lack the loader and the libraries that the executable needs, and also a shell. So the launcher is
// two interpreter scripts, each of which adds one argument and its own path. The kernel runs
//
//	LOADER --library-path loaderScriptPath ExecutablePath launcherPath ARGUMENT...
const (
	// LauncherDirectory must precede the directory of ExecutablePath in the PATH of a job with a Spec.RootDirectory.
	LauncherDirectory = "/umbra/launcher"
	launcherPath      = LauncherDirectory + "/umbra"
	// loaderScriptPath is one file to the kernel. To the loader it is two directories, of which only the second exists.
	loaderScriptPath = LauncherDirectory + "/loader:" + libraryDirectory
)

// getLoaderPath returns the path of spec.Loader in the sandbox.
func getLoaderPath(spec Spec) string { return path.Join(libraryDirectory, path.Base(spec.Loader)) }

// createLauncher writes the scripts below the current directory, if the executable needs them.
func createLauncher(spec Spec) error {
	if spec.Loader == "" {
		return nil
	}
	return errors.Join(
		os.MkdirAll("."+path.Dir(loaderScriptPath), 0o755),
		os.WriteFile("."+loaderScriptPath, []byte("#!"+getLoaderPath(spec)+" --library-path\n"), 0o755),
		os.WriteFile("."+launcherPath, []byte("#!"+loaderScriptPath+" "+ExecutablePath+"\n"), 0o755),
	)
}

func removeLauncherArgument() {
	if len(os.Args) > 1 && os.Args[1] == launcherPath {
		os.Args = slices.Delete(os.Args, 1, 2)
	}
}
