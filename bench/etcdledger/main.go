// Command etcdledger measures the ledger that an engineer would build on etcd,
// under the load of "umbra bench". It starts three etcd members with fsync and
// TLS, and decides each request with one transaction that
// compare-and-swaps the cell's budget key and creates the decision key.
//
// The comparison favors etcd. The ledger runs inside the load generator, so it
// has no API hop; it keeps no timelines; and it commits no completions.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/kobalt-orbital/umbra/internal/harness/bench/load"
)

const (
	cellsPerPlatform = 16
	senderCount      = 4
)

type options struct {
	load.Phase
	rates, etcdPath string
	platformCount   int
	isBatched       bool
}

func main() {
	o := options{Phase: load.Phase{Workload: load.NewWorkload()}}
	flag.StringVar(&o.etcdPath, "etcd", "etcd", "`path` of the etcd server")
	flag.StringVar(&o.rates, "rate", "10000", "requests a second; several are run in order")
	flag.DurationVar(&o.Duration, "duration", time.Minute, "measured time at each rate")
	flag.DurationVar(&o.Warmup, "warmup", 5*time.Second, "unmeasured time before it")
	flag.IntVar(&o.platformCount, "platforms", 250, "number of platforms of 16 cells")
	flag.BoolVar(&o.isBatched, "batched", false, "put up to 64 decisions in a transaction, with 8 in flight")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, o)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "etcdledger:", err)
		os.Exit(1)
	}
}

// run prints a summary of each rate to standard error, and the results as JSON to standard output.
func run(ctx context.Context, o options) error {
	if o.platformCount < 1 {
		return fmt.Errorf("platforms=%d, expected at least 1", o.platformCount)
	}
	for index := range o.platformCount {
		o.Platforms = append(o.Platforms, "p"+strconv.Itoa(index))
	}
	cluster, err := startCluster(ctx, o.etcdPath)
	if err != nil {
		return err
	}
	defer cluster.stop()
	ledger := newLedger(ctx, cluster.client, o.Platforms, o.isBatched)
	var results []*load.Result
	for rate := range strings.SplitSeq(o.rates, ",") {
		if o.Rate, err = strconv.ParseFloat(rate, 64); err != nil {
			return fmt.Errorf("rate: %w", err)
		}
		o.Seed++
		senders := make([]load.Sender, senderCount)
		for index := range senders {
			senders[index] = ledger.submit
		}
		result, err := load.Run(ctx, o.Phase, senders)
		if err != nil {
			return err
		}
		result.WriteSummary(os.Stderr)
		results = append(results, result)
	}
	return json.NewEncoder(os.Stdout).Encode(map[string]any{"phases": results})
}
