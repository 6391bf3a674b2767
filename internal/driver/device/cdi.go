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
	var devices []cdi.Device
	for _, name := range names {
		index := slices.IndexFunc(spec.Devices, func(device cdi.Device) bool { return device.Name == name })
		if index < 0 {
			return "", nil, fmt.Errorf("it has no device %q", name)
		}
		access := newAccess()
		if err := cmp.Or(access.addEdits(spec.ContainerEdits), access.addEdits(spec.Devices[index].ContainerEdits)); err != nil {
			return "", nil, fmt.Errorf("device %q: %w", name, err)
		}
		devices, accesses = append(devices, spec.Devices[index]), append(accesses, access)
	}
	return kind, accesses, checkOwnNodes(devices)
}

// checkOwnNodes refuses a device that the others give access to, such as a second name or "all". Devices may share a control node.
func checkOwnNodes(devices []cdi.Device) error {
	deviceCounts := map[string]int{}
	for _, device := range devices {
		for _, node := range device.ContainerEdits.DeviceNodes {
			deviceCounts[node.Path]++
		}
	}
	for _, device := range devices {
		nodes := device.ContainerEdits.DeviceNodes
		if len(nodes) > 0 && !slices.ContainsFunc(nodes, func(node *cdi.DeviceNode) bool { return deviceCounts[node.Path] == 1 }) {
			return fmt.Errorf("device %q has no node of its own: another device has %s too", device.Name, nodes[0].Path)
		}
	}
	return nil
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
			for _, loadedName := range listLibraryNames(mount.HostPath, name) {
				a.Mounts[path.Join(LibraryDirectory, loadedName)] = mount.HostPath
			}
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

// listLibraryNames returns the names by which jobs load a library: fileName, and the one that ldconfig would link.
// A 32-bit library has none, since no job can run 32-bit code, and it would hide the 64-bit build.
func listLibraryNames(libraryPath, fileName string) []string {
	file, err := elf.Open(libraryPath)
	if err != nil {
		return []string{fileName}
	}
	defer file.Close()
	if file.Class == elf.ELFCLASS32 {
		return nil
	}
	if sonames, _ := file.DynString(elf.DT_SONAME); len(sonames) > 0 {
		return []string{fileName, path.Base(sonames[0])}
	}
	return []string{fileName}
}
