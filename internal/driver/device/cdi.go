package device

import (
	"cmp"
	"debug/elf"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"
	cdi "tags.cncf.io/container-device-interface/specs-go"
)

// LibraryDirectory has, in a sandbox, the shared libraries of the job's devices.
const LibraryDirectory = "/umbra/device/lib"

// ProgramDirectory has their programs.
const ProgramDirectory = "/umbra/device/bin"

const otherReadWrite = 0o006

// Access is what a sandbox needs in order to use some devices.
type Access struct {
	// Mounts maps paths in the sandbox to device nodes and files of the host.
	Mounts    map[string]string
	Variables map[string]string
}

// readSpec returns the class of a Container Device Interface spec, such as "gpu", and the access to each of the named devices.
func readSpec(specPath string, names []string) (kind string, accesses []Access, err error) {
	content, err := os.ReadFile(specPath)
	if err != nil {
		return "", nil, err
	}
	var spec cdi.Spec
	if err := yaml.Unmarshal(content, &spec); err != nil {
		return "", nil, err
	}
	if _, kind, _ = strings.Cut(spec.Kind, "/"); kind == "" {
		return "", nil, fmt.Errorf("kind is %q, expected VENDOR/CLASS", spec.Kind)
	}
	nameByNode := map[string]string{}
	for _, name := range names {
		index := slices.IndexFunc(spec.Devices, func(device cdi.Device) bool { return device.Name == name })
		if index < 0 {
			return "", nil, fmt.Errorf("it has no device %q", name)
		}
		edits := spec.Devices[index].ContainerEdits
		for _, node := range edits.DeviceNodes {
			if other, isUsed := nameByNode[node.Path]; isUsed {
				return "", nil, fmt.Errorf("the devices %q and %q both have %s", other, name, node.Path)
			}
			nameByNode[node.Path] = name
		}
		access := newAccess()
		if err := cmp.Or(access.addEdits(spec.ContainerEdits), access.addEdits(edits)); err != nil {
			return "", nil, fmt.Errorf("device %q: %w", name, err)
		}
		accesses = append(accesses, access)
	}
	return kind, accesses, nil
}

func newAccess() Access { return Access{map[string]string{}, map[string]string{}} }

// addEdits runs no hook. A sandbox's system directories are read-only, so libraries and programs get directories of their own.
func (a Access) addEdits(edits cdi.ContainerEdits) error {
	for _, variable := range edits.Env {
		name, value, _ := strings.Cut(variable, "=")
		a.Variables[name] = value
	}
	for _, node := range edits.DeviceNodes {
		hostPath := cmp.Or(node.HostPath, node.Path)
		if info, err := os.Stat(hostPath); err == nil && info.Mode()&otherReadWrite != otherReadWrite {
			return fmt.Errorf("%s has the mode %#o, and a job can open only a node that every user may read and write", hostPath, info.Mode().Perm())
		}
		a.Mounts[node.Path] = hostPath
	}
	for _, mount := range edits.Mounts {
		directory, name := path.Split(mount.ContainerPath)
		if strings.Contains(name, ".so") {
			a.Mounts[path.Join(LibraryDirectory, name)] = mount.HostPath
			a.Mounts[path.Join(LibraryDirectory, cmp.Or(readSoname(mount.HostPath), name))] = mount.HostPath
		} else if strings.HasSuffix(directory, "bin/") {
			a.Mounts[path.Join(ProgramDirectory, name)] = mount.HostPath
		} else if !slices.ContainsFunc([]string{"/usr/", "/lib", "/etc/"}, func(prefix string) bool { return strings.HasPrefix(directory, prefix) }) {
			a.Mounts[mount.ContainerPath] = mount.HostPath
		}
	}
	for _, source := range a.Mounts {
		if _, err := os.Stat(source); err != nil {
			return err
		}
	}
	return nil
}

// readSoname returns the name by which programs load a library, which ldconfig would link, or "".
func readSoname(libraryPath string) string {
	file, err := elf.Open(libraryPath)
	if err != nil {
		return ""
	}
	defer file.Close()
	if names, _ := file.DynString(elf.DT_SONAME); len(names) > 0 {
		return path.Base(names[0])
	}
	return ""
}
