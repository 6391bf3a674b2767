package convert

import (
	"math"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const maxQuotaDevices = 1e9

// convertRequirements converts what spec requires of its cell.
func (c *Checker) convertRequirements(spec *umbrav1.TaskSpec, converted *ledgerpb.Spec) {
	converted.Requirements = ledger.ToLabels(c.CheckLabels("spec.requirements", spec.Requirements))
	if len(spec.Resources) > 1 {
		c.Fail("spec.resources", "has %d kinds of device, and a job can use one", len(spec.Resources))
		return
	}
	for kind, count := range spec.Resources {
		c.CheckName("spec.resources", kind)
		if !(count == 0 || count >= 1.0/ledger.WholeDevice && count <= ledger.MaxDevicesPerCell) || count > 1 && count != math.Trunc(count) {
			c.Fail("spec.resources", "has %.40s=%g, expected a fraction of at least 0.001 of one device, or a whole number up to %d", kind, count, ledger.MaxDevicesPerCell)
		} else if count > 0 {
			// Rounding down lets n jobs that each ask for 1/n share a device.
			converted.Resources = &ledgerpb.DeviceRequest{Kind: kind, Thousandths: int64(count*ledger.WholeDevice + 1e-6)}
		}
	}
	if converted.Resources != nil && ledger.HasProcessLayout(converted) {
		c.Fail("spec.resources", "cannot be used in process mode, which does not save the memory of a device")
	}
}

func toAPIResources(request *ledgerpb.DeviceRequest) map[string]float64 {
	if request == nil {
		return nil
	}
	return map[string]float64{request.Kind: ToDeviceCount(request.Thousandths)}
}

// ToDeviceCount converts thousandths of a device to the API's unit.
func ToDeviceCount(thousandths int64) float64 { return float64(thousandths) / ledger.WholeDevice }

func toAPIDevices(devices *ledgerpb.Devices) *umbrav1.Devices {
	if devices == nil {
		return nil
	}
	return &umbrav1.Devices{Kind: devices.Kind, Count: uint32(devices.Count), PowerWatts: toWatts(devices.Power)}
}

// maxArtifactLabels bounds the memory of an artifact on every replica.
const maxArtifactLabels = 8

// ConvertArtifactLabels checks the labels of an artifact.
func (c *Checker) ConvertArtifactLabels(field string, labels map[string]string) []*ledgerpb.Label {
	c.CheckCount(field, len(labels), maxArtifactLabels)
	return ledger.ToLabels(c.CheckLabels(field, labels))
}
