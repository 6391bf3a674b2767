package agent

import (
	"testing"
	"testing/synctest"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
)

func TestReceiveLimitFitsFreeHeatAtEveryLinkRate(t *testing.T) {
	for linkRate := int64(125); linkRate <= 1e13/8; linkRate *= 10 {
		for _, freeHeat := range []int64{0, 998, 1_000, 9_375, 149_999, 150_000} {
			reading := core.Reading{Heat: 1_000_000, LinkRate: linkRate, TransferHeat: 150_000}
			limit := computeReceiveLimit(reading, freeHeat)
			computeHeat := func(byteCount int64) float64 { return 150_000 * float64(min(byteCount, linkRate)) / float64(linkRate) }
			if allowed := float64(max(freeHeat, minReceiveHeat)); computeHeat(limit) > allowed || limit < linkRate && computeHeat(limit+2) <= allowed {
				t.Errorf("LinkRate=%d, freeHeat=%d: limit = %d, expected the most bytes that fit", linkRate, freeHeat, limit)
			}
		}
	}
}

func TestJobGetsHeatOnlyAfterHardwareConfirmsLowerReceiveLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const freeBytes = testLinkRate / 10
		f := startFakeSensor(t)
		takeRequest := func(expectedHeat int64, expectedLimit *int64) *umbrav1.SenseRequest {
			t.Helper()
			request := <-f.requests
			draw := request.Draws[0]
			if draw.JobHeatMilliwatts != expectedHeat || (draw.MaxReceivedBytes == nil) != (expectedLimit == nil) ||
				expectedLimit != nil && *draw.MaxReceivedBytes != *expectedLimit {
				t.Fatalf("draw = %v, expected job_heat_milliwatts=%d and another max_received_bytes", draw, expectedHeat)
			}
			return request
		}
		f.sendReading((<-f.requests).Number)
		raised := takeRequest(testJobHeat, new(int64(freeBytes)))
		f.setPowerLimit(0)
		f.confirmRequest(raised)
		unlimited := takeRequest(0, nil)

		f.cell.applyInput(func(int64) { f.cell.reading.Power = testJobPower })
		f.confirmRequest(unlimited)
		lowered := takeRequest(0, new(int64(freeBytes)))
		f.expectPower(0)
		f.responses <- &umbrav1.SenseResponse{ConfirmedNumber: lowered.Number, ExcessReceivedBytes: map[string]int64{testCellName: 2 * freeBytes}}
		f.expectPower(0)
		f.confirmRequest(takeRequest(0, new(int64(freeBytes))))
		f.expectPower(testJobPower)
	})
}

func TestJobThatFillsTheHeatStartsAndReceivesWithTheOverhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFakeSensor(t)
		f.cell.meter.addBytes(f.cell.agent.getTime(), testLinkRate/200)

		f.responses <- &umbrav1.SenseResponse{ConfirmedNumber: (<-f.requests).Number, Readings: []*umbrav1.CellReading{{
			Cell: testCellName, PowerLimitMilliwatts: testJobPower, SafetyShareIncludesAgent: true,
			HeatLimitMilliwatts: testJobHeat, TransferHeatMilliwatts: testHeatLimit, BackplaneBitsPerSecond: 8 * testLinkRate,
		}}}
		<-f.requests

		f.expectPower(testJobPower)
		f.expectHeatToReceive(1, true)
		if rate := f.cell.flowControl.requestRate; rate <= 0 || rate > testLinkRate/100 {
			t.Errorf("requestRate = %d, expected that of at most 1 W", rate)
		}
	})
}

func TestJobWaitsOnlyForBytesThatThePortDoesNotHoldBack(t *testing.T) {
	const awaitedBytes = testLinkRate
	reading := core.Reading{LinkRate: testLinkRate, TransferHeat: testHeatLimit}
	for _, test := range []struct{ limit, receivedBytes, expected int64 }{
		{20_000, 26_000, 20_000},
		{20_000, 90_000, 90_000 + awaitedBytes},
		{computeReceiveLimit(reading, 0), 13_000, 0},
		{computeReceiveLimit(reading, 0), 90_000, 90_000 + awaitedBytes},
		{unlimitedBytes, 90_000, 90_000 + awaitedBytes},
	} {
		if byteCount := (&flowControl{limit: test.limit}).countRecentBytes(reading, test.receivedBytes, awaitedBytes); byteCount != test.expected {
			t.Errorf("%+v: countRecentBytes = %d", test, byteCount)
		}
	}
}
