package router

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kobalt-orbital/umbra/internal/shard"
)

// collector reports the figures of each hosted replica, labelled with its shard.
type collector struct {
	router  *Router
	metrics []replicaMetric
}

type replicaMetric struct {
	description *prometheus.Desc
	valueType   prometheus.ValueType
	read        func(*shard.Replica) float64
}

func newCollector(router *Router) *collector {
	c := &collector{router: router}
	add := func(valueType prometheus.ValueType, name, help string, read func(*shard.Replica) float64) {
		description := prometheus.NewDesc("umbra_shard_"+name, help, []string{"shard"}, nil)
		c.metrics = append(c.metrics, replicaMetric{description, valueType, read})
	}
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	add(gauge, "is_leader", "1 if this replica leads the shard and takes commands.",
		func(r *shard.Replica) float64 { return float64(min(r.LeaderView().Term, 1)) })
	add(gauge, "has_leader", "1 if this replica knows a leader.",
		func(r *shard.Replica) float64 { return float64(min(len(r.LeaderView().Leader), 1)) })
	add(gauge, "committed_sequence", "Sequence of the last committed transaction.",
		func(r *shard.Replica) float64 { return float64(r.Stats().CommittedSequence) })
	add(gauge, "uncommitted_transactions", "Transactions that the leader has planned and not yet committed.",
		func(r *shard.Replica) float64 { return float64(r.Stats().UncommittedTransactions) })
	add(gauge, "unwritten_transactions", "Committed transactions that have not reached the store.",
		func(r *shard.Replica) float64 { return float64(r.Stats().UnwrittenTransactions) })
	add(gauge, "live_tasks", "Unfinished tasks.",
		func(r *shard.Replica) float64 { return float64(r.Stats().LiveTasks) })
	add(gauge, "cells", "Cells in the ledger.",
		func(r *shard.Replica) float64 { return float64(r.Stats().Cells) })
	add(gauge, "queued_commands", "Commands that wait for the planner.",
		func(r *shard.Replica) float64 { return float64(r.Stats().QueuedCommands) })
	add(gauge, "agent_sessions", "Open sessions of agent processes.",
		func(r *shard.Replica) float64 { return float64(r.Stats().AgentSessions) })
	add(gauge, "store_bytes", "Size of the store on disk.",
		func(r *shard.Replica) float64 { return float64(r.Store().DiskBytes()) })
	add(counter, "commands_total", "Commands executed.",
		func(r *shard.Replica) float64 { return float64(r.Stats().ExecutedCommands) })
	add(counter, "slow_cuts_total", "Cuts that the leader needed over 2.5 s to plan.",
		func(r *shard.Replica) float64 { return float64(r.Stats().SlowCuts) })
	add(counter, "overload_refusals_total", "Commands and reads refused because of overload.",
		func(r *shard.Replica) float64 { return float64(r.Stats().OverloadRefusals) })
	add(counter, "refused_batches_total", "Log entries refused for their term or predecessor.",
		func(r *shard.Replica) float64 { return float64(r.Stats().RefusedBatches) })
	add(counter, "planner_errors_total", "Transactions of the planner that the ledger refused.",
		func(r *shard.Replica) float64 { return float64(r.Stats().PlannerErrors) })
	return c
}

func (c *collector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, metric := range c.metrics {
		descriptions <- metric.description
	}
}

func (c *collector) Collect(samples chan<- prometheus.Metric) {
	for _, shardID := range c.router.ListShards() {
		replica := c.router.Replica(shardID)
		if replica == nil {
			continue
		}
		for _, metric := range c.metrics {
			samples <- prometheus.MustNewConstMetric(metric.description, metric.valueType, metric.read(replica), strconv.Itoa(int(shardID)))
		}
	}
}
