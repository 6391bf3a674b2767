package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func reportPercentiles(b *testing.B, durations []time.Duration) {
	slices.Sort(durations)
	for unit, percent := range map[string]int{"p50-ms": 50, "p99-ms": 99, "max-ms": 100} {
		b.ReportMetric(durations[(len(durations)-1)*percent/100].Seconds()*1000, unit)
	}
}

// startBenchmarkCluster returns a function that proposes, and a channel with a value for each commit.
func startBenchmarkCluster(b *testing.B) (propose func([]byte), commits chan struct{}) {
	cluster := newTestCluster(b, Limits{}, "a", "b", "c")
	cluster.checkValues(nil)
	leader, term := cluster.waitForLeader()
	for _, server := range cluster.listServers() {
		server.machine.onEntry.Store(new(func([]byte) {}))
	}
	commits = make(chan struct{}, 1024)
	leader.machine.onEntry.Store(new(func([]byte) { commits <- struct{}{} }))
	return func(data []byte) { require.NoError(b, leader.group.Propose(term, data)) }, commits
}

// BenchmarkCommitLatency proposes 400 small entries a second to three replicas.
func BenchmarkCommitLatency(b *testing.B) {
	propose, commits := startBenchmarkCluster(b)
	var latencies []time.Duration
	pacer := time.Tick(time.Second / 400)
	for b.Loop() {
		<-pacer
		start := time.Now()
		propose(make([]byte, 500))
		<-commits
		latencies = append(latencies, time.Since(start))
	}
	reportPercentiles(b, latencies)
}

// BenchmarkCommitThroughput keeps 16 entries of 256 KiB in flight.
func BenchmarkCommitThroughput(b *testing.B) {
	propose, commits := startBenchmarkCluster(b)
	entry := make([]byte, 256<<10)
	b.SetBytes(int64(len(entry)))
	for range 16 {
		propose(entry)
	}
	for b.Loop() {
		<-commits
		propose(entry)
	}
}

// BenchmarkFailover measures the time from a leader's crash to the next commit.
func BenchmarkFailover(b *testing.B) {
	cluster := newTestCluster(b, Limits{}, "a", "b", "c")
	var values []string
	var gaps []time.Duration
	for b.Loop() {
		cluster.checkValues(values)
		time.Sleep(3 * pingInterval)
		leader, _ := cluster.waitForLeader()
		start := time.Now()
		leader.stop()
		values = append(values, start.String())
		cluster.commitValue(start.String())
		gaps = append(gaps, time.Since(start))
		cluster.restartServer(leader)
	}
	reportPercentiles(b, gaps)
}
