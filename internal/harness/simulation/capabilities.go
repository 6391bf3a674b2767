package simulation

import (
	"math/bits"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// Every cell has devices. Those whose names end in an even digit also have the label "sensor".
const simulatedDeviceCount = 2

func hasSensor(cellName string) bool { return cellName[len(cellName)-1]%2 == 0 }

func newSensorLabels() []*ledgerpb.Label { return []*ledgerpb.Label{{Key: "sensor", Value: "sar"}} }

func addCapabilities(cellName string, agent *ledgerpb.Agent) *ledgerpb.Agent {
	agent.Devices = &ledgerpb.Devices{Kind: "gpu", Count: simulatedDeviceCount, Power: 1}
	if hasSensor(cellName) {
		agent.Labels = newSensorLabels()
	}
	return agent
}

// addRequirements gives some specs devices or a required label. Their random durations choose which.
func addRequirements(spec *ledgerpb.Spec) {
	if requests := []int64{300, 500, 700, 1000, 2000}; int(spec.Duration%13) < len(requests) {
		spec.Resources = &ledgerpb.DeviceRequest{Kind: "gpu", Thousandths: requests[spec.Duration%13]}
	}
	if spec.Duration%7 == 0 {
		spec.Requirements = newSensorLabels()
	}
}

// checkCapabilities checks that the named cell has the labels that its jobs require, and that each device has one tenant and is not overfull.
func (l *ledgerChecker) checkCapabilities(cellName string) {
	var thousandths [simulatedDeviceCount]int64
	var tenants [simulatedDeviceCount]string
	for _, task := range l.liveTasks {
		if !occupiesMemory(task) || cellName == "" || task.Cell != cellName && task.Move.GetTarget() != cellName {
			continue
		}
		if len(task.Spec.Requirements) > 0 && !hasSensor(cellName) {
			l.cluster.Failf("task %d requires %v, which %s lacks", task.Id, task.Spec.Requirements, cellName)
		}
		mask, requested := task.DeviceMask, task.Spec.Resources.GetThousandths()
		if task.Cell != cellName {
			mask = task.Move.DeviceMask
		}
		if int64(bits.OnesCount64(mask%(1<<simulatedDeviceCount))) != (requested+999)/1000 {
			l.cluster.Failf("task %d has device_mask=%#x on %s for %d thousandths", task.Id, mask, cellName, requested)
		}
		for index := range simulatedDeviceCount {
			if mask&(1<<index) == 0 {
				continue
			}
			if thousandths[index] += min(1000, requested); thousandths[index] > 1000 || tenants[index] != "" && tenants[index] != task.Tenant {
				l.cluster.Failf("device %d of %s has %d thousandths in use, by the tenants %q and %q", index, cellName, thousandths[index], tenants[index], task.Tenant)
			}
			tenants[index] = task.Tenant
		}
	}
}
