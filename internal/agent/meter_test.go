package agent

import (
	"testing"
	"testing/synctest"
	"time"
)

func (f *fakeSensor) expectHeatToReceive(awaitedBytes int64, expected bool) {
	f.t.Helper()
	synctest.Wait()
	if actual := f.cell.hasHeatToReceive(awaitedBytes); actual != expected {
		f.t.Fatalf("hasHeatToReceive(%d) at %d ms = %t, expected %t", awaitedBytes, f.cell.agent.getTime(), actual, expected)
	}
}

func (f *fakeSensor) setPowerLimit(power int64) {
	f.t.Helper()
	f.cell.applyInput(func(int64) { f.cell.reading.Power = power })
	f.expectPower(power)
}

func TestJobHeatIsFreeOnlyAfterSensorConfirmsLowerDraw(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFakeSensor(t)
		f.sendReading((<-f.requests).Number)
		raised := <-f.requests
		f.setPowerLimit(0)
		f.expectHeatToReceive(testLinkRate/2, false)
		f.confirmRequest(raised)
		lowered := <-f.requests
		f.expectHeatToReceive(testLinkRate/2, false)
		f.expectHeatToReceive(testLinkRate/20, true)
		f.confirmRequest(lowered)
		f.expectHeatToReceive(2*testLinkRate, true)
	})
}

func TestAwaitedAndReceivedBytesShareFreeHeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const freeBytes = testLinkRate / 10
		f := startFakeSensor(t)
		f.sendReading((<-f.requests).Number)
		f.cell.meter.addBytes(f.cell.agent.getTime(), freeBytes*9/10)
		f.expectHeatToReceive(freeBytes/20, true)
		time.Sleep(time.Second)
		f.expectHeatToReceive(freeBytes/5, false)
		time.Sleep(meterSlotDuration * time.Millisecond)
		f.expectHeatToReceive(freeBytes/5, true)
		f.expectHeatToReceive(freeBytes, true) // Stalled senders do not block the others.
	})
}
