package exec

import (
	"maps"
	"strings"

	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/driver/device"
)

// addDeviceAccess adds the job's devices, if any, to the variables and the mounts of its sandbox.
func (d *Driver) addDeviceAccess(job driver.Job, variables, mounts map[string]string) {
	if job.Task.Spec.Resources == nil || d.config.Devices == nil {
		return
	}
	access := d.config.Devices.GetAccess(job.Task.DeviceMask)
	for target, source := range access.Mounts {
		// The directories of an image are read-only, and so cannot get a mount point.
		if job.Image == nil || strings.HasPrefix(target, "/dev/") || strings.HasPrefix(target, "/umbra/") {
			mounts[target] = source
		}
	}
	maps.Copy(variables, access.Variables)
	variables["PATH"] += ":" + device.ProgramDirectory
	variables["LD_LIBRARY_PATH"] = strings.TrimSuffix(device.LibraryDirectory+":"+variables["LD_LIBRARY_PATH"], ":")
}

// endForDeviceDraw kills a suspended job, which is the only way to discard the work that it has queued on a device.
func (i *instance) endForDeviceDraw(cause error) {
	i.logs[1].writeNotice("umbra: the suspended job was ended, and resumes from its last checkpoint: " + cause.Error() + "\n")
	i.killWithExit(driver.Exit{Interrupted: true, IsPlanned: true})
}
