package bench

import (
	"strings"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/harness/bench/load"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

func TestEachProtocolDecidesRunsAndChecksTasks(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.NewShape(1, 2))
	for _, protocol := range []Protocol{ProtocolStream, ProtocolUnary, ProtocolJSON} {
		t.Run(string(protocol), func(t *testing.T) {
			t.Parallel()
			workload := load.NewWorkload()
			workload.MeanDuration, workload.MeanPowerWatts = 100*time.Millisecond, 1
			report, err := Run(t.Context(), Options{
				Phase: load.Phase{Workload: workload, Duration: time.Second}, Rates: []float64{50}, CheckedRate: 50,
				Protocol: protocol, ConnectionCount: 2, ConfigPath: cluster.ConfigPath, Progress: t.Output(),
			})
			if err != nil {
				t.Fatal(err)
			}
			phase, check := report.Phases[0], report.Check
			if phase.RequestCount == 0 || phase.UnansweredCount > 0 || int64(check.TaskCount) != phase.RequestCount {
				t.Errorf("%d requests, %d unanswered, %d checked, expected all answered and checked", phase.RequestCount, phase.UnansweredCount, check.TaskCount)
			}
			if !strings.Contains(report.Cluster, cluster.ConfigPath) {
				t.Errorf("cluster = %q, expected it to name %s", report.Cluster, cluster.ConfigPath)
			}
			if check.SucceededCount == 0 || len(check.Violations) > 0 {
				t.Errorf("%d tasks succeeded with the violations %v", check.SucceededCount, check.Violations)
			}
		})
	}
}

func TestOverloadedFleetReportsGoodputAndBacklog(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.NewShape(1, 2))
	workload := load.NewWorkload()
	workload.MeanDuration = 500 * time.Millisecond
	report, err := Run(t.Context(), Options{
		Phase: load.Phase{Workload: workload, Warmup: time.Second, Duration: 4 * time.Second}, Rates: []float64{300}, OfferedLoad: 2, HasEclipse: true,
		Protocol: ProtocolStream, ConnectionCount: 1, ConfigPath: cluster.ConfigPath, Progress: t.Output(),
	})
	if err != nil {
		t.Fatal(err)
	}
	service := report.Phases[0].Service
	if service.OfferedLoad < 1.3 || service.Goodput <= 0 || service.Goodput >= service.OfferedLoad || service.Utilization <= 0 || service.Utilization > 1 || service.Backlog == 0 {
		t.Errorf("service = %+v, expected an overload with a backlog, of which a part ran", service)
	}
}

func TestLongJobsFillTheFleetAndLeaveABacklog(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.NewShape(1, 2))
	report, err := Run(t.Context(), Options{
		Phase: load.Phase{Workload: load.NewWorkload(), Duration: time.Second}, Rates: []float64{50}, HasLongJobs: true, CheckedRate: minFillRate,
		Protocol: ProtocolStream, ConnectionCount: 1, ConfigPath: cluster.ConfigPath, Progress: t.Output(),
	})
	if err != nil {
		t.Fatal(err)
	}
	if check := report.Check; check.StartedCount < 60 || check.StartedCount == check.TaskCount || check.SucceededCount > 0 || len(check.Violations) > 0 {
		t.Errorf("check = %+v, expected full cells, waiting tasks, and no exit or violation", check)
	}
}
