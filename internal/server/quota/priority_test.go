package quota

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner"
)

// measureAccount returns the account of a shard with one cell and sharePower of total, after the submission of one task.
func measureAccount(t *testing.T, total *ledgerpb.Quota, sharePower, taskPower int64, priority umbrav1.Priority, specEdits ...func(*ledgerpb.Spec)) Account {
	const now, hour = 1_800_000_000_000, 3_600_000
	shard := planner.New(ledger.NewState())
	shard.BecomeLeader(now)
	share := &ledgerpb.Quota{Tenant: total.Tenant, RunningPower: sharePower, Total: total}
	telemetry := &ledgerpb.Telemetry{Sequence: 1, ValidUntil: now + 24*hour, PowerLimit: 2e6, HeatLimit: 2e6}
	spec := &ledgerpb.Spec{Power: taskPower, MinPower: taskPower, Duration: hour, MaxDuration: hour, Deadline: now + 2*hour, Priority: priority}
	for _, editSpec := range specEdits {
		editSpec(spec)
	}
	for _, command := range []*ledgerpb.Command{
		{Kind: &ledgerpb.Command_Register{Register: &ledgerpb.Registration{Cell: "p0-c0", Platform: "p0", Agent: &ledgerpb.Agent{DiskId: 1, BootId: 1}}}},
		{Kind: &ledgerpb.Command_Publish{Publish: &ledgerpb.PublishCommand{Publications: []*ledgerpb.Publication{{Cell: "p0-c0", Platform: "p0", Telemetry: telemetry}}}}},
		{Kind: &ledgerpb.Command_SetQuota{SetQuota: share}},
		{Kind: &ledgerpb.Command_Submit{Submit: &ledgerpb.SubmitCommand{Tenant: total.Tenant, RequestId: "task", Spec: spec}}},
	} {
		if result := shard.Execute(now, command); result.Refusal != ledgerpb.Refusal_REFUSAL_NONE {
			t.Fatalf("result of %v = %v, expected no refusal", command, result)
		}
	}
	held, waiting := shard.MeasureTenant(total.Tenant)
	if held.RunningPower+waiting.RunningPower != taskPower {
		t.Fatalf("held = %v and waiting = %v, expected running_power=%d in total", held, waiting, taskPower)
	}
	return Account{Share: share, Held: held, waiting: waiting, reclaimable: shard.MeasureReclaimableQuota(total.Tenant), criticalClaims: shard.ListCriticalClaims(now, total.Tenant),
		holders: shard.ListQuotaHolders(now, total.Tenant)}
}

func TestCriticalTaskGetsQuotaFromAnotherShard(t *testing.T) {
	total := &ledgerpb.Quota{Tenant: "tenant", RunningPower: 1e6}
	accounts := []Account{
		measureAccount(t, total, 1e6, 1e6, umbrav1.Priority_PRIORITY_BATCH),
		measureAccount(t, total, 1, 800e3, umbrav1.Priority_PRIORITY_CRITICAL),
	}
	if power := computeShares(total, accounts, false)[0].RunningPower; power > 200e3 {
		t.Errorf("the shard of the batch task keeps running_power=%d, expected at most 200000", power)
	}
	accounts[0].Share.RunningPower = 200e3
	if power := computeShares(total, accounts, true)[1].RunningPower; power > 1 {
		t.Errorf("the shard of the critical task gets running_power=%d before the batch task has yielded", power)
	}
}

func TestOnlyACriticalTaskThatCanRunTakesQuotaFromALowerPriority(t *testing.T) {
	const batch, standard, critical = umbrav1.Priority_PRIORITY_BATCH, umbrav1.Priority_PRIORITY_STANDARD, umbrav1.Priority_PRIORITY_CRITICAL
	total := &ledgerpb.Quota{Tenant: "tenant", RunningPower: 1e6}
	for name, accounts := range map[string][]Account{
		"standard waiter":       {measureAccount(t, total, 1e6, 1e6, batch), measureAccount(t, total, 1, 800e3, standard)},
		"critical holder":       {measureAccount(t, total, 1e6, 1e6, critical), measureAccount(t, total, 1, 800e3, critical)},
		"too little to reclaim": {measureAccount(t, total, 500e3, 500e3, batch), measureAccount(t, total, 500e3, 500e3, critical), measureAccount(t, total, 1, 800e3, critical)},
	} {
		if share := computeShares(total, accounts, false)[0]; share.RunningPower != accounts[0].Held.RunningPower {
			t.Errorf("%s: share = %v, expected the held %v", name, share, accounts[0].Held)
		}
	}
}
