package convert

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// convertSyntheticUsage requires converted to have its power and its state size.
func (c *Checker) convertSyntheticUsage(job *umbrav1.SyntheticJob, converted *ledgerpb.Spec) {
	usage := &ledgerpb.SyntheticUsage{
		Duration:    c.ConvertDuration("spec.synthetic.actual_duration", job.ActualDuration, MaxDuration),
		Power:       c.ConvertWatts("spec.synthetic.actual_power_watts", job.ActualPowerWatts, maxRequestWatts),
		OutputBytes: c.CheckRange("spec.synthetic.output_bytes", job.OutputBytes, maxSizeBytes),
	}
	switch {
	case job.ActualDuration != nil && usage.Duration == 0:
		c.Fail("spec.synthetic.actual_duration", "must be positive")
	case float64(converted.Power)*float64(usage.Duration) > maxWork:
		c.Fail("spec.synthetic.actual_duration", "times power_watts exceeds %d W for one year", MaxCellWatts)
	case usage.Power > converted.Power:
		c.Fail("spec.synthetic.actual_power_watts", "is %g, which exceeds power_watts=%g", job.ActualPowerWatts, toWatts(converted.Power))
	case usage.OutputBytes > converted.StateBytes:
		c.Fail("spec.synthetic.output_bytes", "is %d, which exceeds state_bytes=%d", usage.OutputBytes, converted.StateBytes)
	case usage.Duration != 0 || usage.Power != 0 || usage.OutputBytes != 0:
		converted.SyntheticUsage = usage
	}
}

func toAPISyntheticJob(spec *ledgerpb.Spec) *umbrav1.SyntheticJob {
	usage := spec.SyntheticUsage
	return &umbrav1.SyntheticJob{
		DirtyFraction: new(float64(spec.DirtyMillionths) / 1e6), ActualDuration: toDuration(usage.GetDuration()),
		ActualPowerWatts: toWatts(usage.GetPower()), OutputBytes: usage.GetOutputBytes(),
	}
}

func toAPIPrediction(prediction *ledgerpb.Prediction) *umbrav1.Prediction {
	if prediction == nil {
		return nil
	}
	return &umbrav1.Prediction{
		Duration: toDuration(prediction.Duration), PowerWatts: toWatts(prediction.Power), StateBytes: prediction.StateBytes,
		OutputBytes: prediction.OutputBytes, SimilarJobCount: prediction.SimilarJobCount,
	}
}
