// Command evacuate starts real programs on the cell p0-c0 of a running cluster, degrades that
// cell, and prints how long they took to leave and how long each was paused, by its own log.
// It fails unless every program then finds its state intact. The cells need /usr/bin/python3.
package main

import (
	"context"
	_ "embed"
	"flag"
	"fmt"
	"log"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
)

const (
	sourceCell   = "p0-c0"
	tenant       = "evacuation"
	pollInterval = 50 * time.Millisecond
	// logGrowthBytes is what a log appends in four minutes.
	logGrowthBytes = 100e6
)

var (
	configPath = flag.String("config", "cluster.json", "client configuration `file` with an operator token and a simulator")
	jobCount   = flag.Int("jobs", 40, "number of programs")
	stateBytes = flag.Int64("bytes", 135e6, "state of each program")
	kinds      = flag.String("kinds", "array,tiles,log,database", "kinds of state, in rotation; memory is a program in process mode")
	interval   = flag.Duration("checkpoint-interval", 10*time.Hour, "interval that the tasks request")
	delay      = flag.Duration("delay", 5*time.Second, "time from the last program's start to the degradation")
	checkDelay = flag.Duration("check-delay", 20*time.Second, "time that a moved program runs before it checks its state")
	timeout    = flag.Duration("timeout", 10*time.Minute, "limit for the whole run")

	//go:embed program.py
	program string
)

func main() {
	flag.Parse()
	ctx, cancel := context.WithTimeout(context.Background(), *timeout)
	defer cancel()
	config := getValue(client.LoadConfig(*configPath))
	operator := getValue(client.New(config, client.Options{Token: config.OperatorToken}))
	simulator := getValue(client.New(&client.Config{Endpoints: []string{config.SimulatorEndpoint}, CAFile: config.CAFile}, client.Options{Token: config.OperatorToken}))
	token := getValue(operator.Tokens.CreateToken(ctx, &umbrav1.CreateTokenRequest{Role: umbrav1.Role_ROLE_TENANT, Name: tenant, Tenant: tenant}))
	cluster := operator.WithToken(token.Token)

	ids := submitPrograms(ctx, cluster)
	for _, id := range ids {
		for !strings.Contains(readLog(ctx, cluster, id), "ready") {
			time.Sleep(10 * pollInterval)
		}
	}
	readyAt := time.Now()
	time.Sleep(*delay)
	degradedAt, initialCount := time.Now(), countOnSource(ctx, cluster)
	getValue(umbrav1.NewSimulatorServiceClient(simulator).InjectHealth(ctx, &umbrav1.InjectHealthRequest{Cell: sourceCell, Degraded: true}))
	log.Printf("degraded %s with %d programs", sourceCell, initialCount)
	for countOnSource(ctx, cluster) > 0 {
		time.Sleep(pollInterval)
	}
	fmt.Printf("evacuation: %.2f s\n", time.Since(degradedAt).Seconds())

	var pausesBefore, pauses []float64
	for _, task := range getValue(cluster.WaitMany(ctx, "", ids, nil)) {
		text := readLog(ctx, cluster, task.RequestId)
		if task.State != umbrav1.TaskState_TASK_STATE_SUCCEEDED {
			log.Fatalf("%s is %s, and logged:\n%s", task.RequestId, task.State, text)
		}
		pausesBefore = append(pausesBefore, findLongestGap(text, readyAt, degradedAt))
		pauses = append(pauses, findLongestGap(text, degradedAt, time.Now()))
	}
	sentBytes := getValue(operator.Tenants.GetTenant(ctx, &umbrav1.GetTenantRequest{Tenant: tenant})).Usage.GetTransferredBytes()
	slices.Sort(pauses)
	fmt.Printf("sent: %.2f GB; longest pause before: %.2f s; pauses after: median %.2f s, longest %.2f s\n",
		float64(sentBytes)/1e9, slices.Max(pausesBefore), pauses[len(pauses)/2], pauses[max(0, len(pauses)-4):])
}

func getValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func submitPrograms(ctx context.Context, cluster *client.Client) (ids []string) {
	kindNames, watts := strings.Split(*kinds, ","), min(200, 1400/float64(*jobCount))
	for index := range *jobCount {
		kind := kindNames[index%len(kindNames)]
		ids = append(ids, fmt.Sprintf("%s-%d", kind, index))
		spec := &umbrav1.TaskSpec{
			PowerWatts: watts, Duration: durationpb.New(time.Hour), Deadline: timestamppb.New(time.Now().Add(5 * time.Hour)),
			StateBytes: *stateBytes + min(*stateBytes/4, 100e6), MemoryBytes: 200e6, CheckpointInterval: durationpb.New(*interval), Cells: []string{sourceCell},
			Driver: &umbrav1.TaskSpec_Exec{Exec: &umbrav1.ExecJob{
				Command: []string{"/usr/bin/python3", "-c", program, kind, fmt.Sprint(*stateBytes), fmt.Sprint(checkDelay.Seconds())},
				Env:     map[string]string{"UMBRA_CHECKPOINTS": "automatic"},
			}},
		}
		switch kind {
		case "log":
			spec.StateBytes = *stateBytes + logGrowthBytes
		case "memory":
			spec.StateBytes, spec.MemoryBytes = 1e6, spec.MemoryBytes+*stateBytes
			spec.CheckpointMode, spec.GetExec().Env = umbrav1.CheckpointMode_CHECKPOINT_MODE_PROCESS, nil
		}
		getValue(cluster.Submit(ctx, ids[index], spec))
	}
	return ids
}

func countOnSource(ctx context.Context, cluster *client.Client) (count int) {
	for task, err := range cluster.ListTasks(ctx, &umbrav1.TaskFilter{}) {
		if getValue(task, err).Cell == sourceCell && !client.IsFinished(task.State) {
			count++
		}
	}
	return count
}

func readLog(ctx context.Context, cluster *client.Client, id string) string {
	var text strings.Builder
	err := cluster.ReadLogs(ctx, "", id, false, func(piece *umbrav1.ReadLogsResponse) error {
		text.Write(piece.Data)
		return nil
	})
	return getValue(text.String(), err)
}

// findLongestGap returns the seconds of the longest logged gap that ends between start and end.
func findLongestGap(text string, start, end time.Time) (longest float64) {
	for line := range strings.Lines(text) {
		var beganAt, seconds float64
		_, err := fmt.Sscanf(line, "gap %g %g", &beganAt, &seconds)
		if endedAt := time.UnixMilli(int64(1000 * (beganAt + seconds))); err == nil && endedAt.After(start) && endedAt.Before(end) {
			longest = max(longest, seconds)
		}
	}
	return longest
}
