package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/harness/bench/load"
	"github.com/kobalt-orbital/umbra/internal/harness/recording"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

// eclipseGroupCount groups of platforms enter the eclipse in turn.
const eclipseGroupCount = 20

// scheduleEclipse has the simulator ramp each platform down and up again within a phase that begins now. Every second group has notice.
func (r *run) scheduleEclipse(ctx context.Context, phase load.Phase) error {
	simulator, err := recording.DialSimulator(r.cluster.Config)
	if err != nil {
		return err
	}
	defer simulator.Connection.Close()
	groups := make([][]string, min(eclipseGroupCount, len(phase.Platforms)))
	for position, index := range rand.New(rand.NewPCG(phase.Seed, 0)).Perm(len(phase.Platforms)) {
		groups[position%len(groups)] = append(groups[position%len(groups)], phase.Platforms[index])
	}
	start, ramp, length := time.Now().Add(phase.Warmup), phase.Duration/5, phase.Duration*35/100
	for index, targets := range groups {
		cutTime := start.Add(phase.Duration * 45 / 100 * time.Duration(index+1) / time.Duration(len(groups)))
		for step, factor := range []float64{scenario.EclipsePowerFactor, 1} {
			at := cutTime.Add(time.Duration(step) * length)
			if _, err := simulator.InjectLimit(ctx, &umbrav1.InjectLimitRequest{
				Targets: targets, PowerFactor: &factor, StartTime: timestamppb.New(at),
				Ramp: durationpb.New(ramp), Notice: durationpb.New(time.Duration(index%2) * at.Sub(start)),
			}); err != nil {
				return fmt.Errorf("schedule the eclipse: %w", err)
			}
		}
	}
	return nil
}
