// Command bulk checks P1 in a large store, at a rate that the Python harness cannot record.
//
//	bulk -config operator.json -duration 2m
//
// It submits distinct tasks as fast as the cluster answers, while someone else
// injects faults. It repeats earlier batches during the run and all of them at
// the end, and then lists the tasks. It exits with 1 at the first task that is
// lost, created twice or returned at an older revision.
package main

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"flag"
	"fmt"
	"log"
	"maps"
	mathrand "math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
)

const (
	tenantCount = 4
	batchSize   = 500
	labelCount  = 12
)

func main() {
	configPath := flag.String("config", "", "client configuration with an operator's token")
	duration := flag.Duration("duration", time.Minute, "how long to submit new tasks")
	flag.Parse()
	if err := runTenants(*configPath, time.Now().Add(*duration)); err != nil {
		log.Fatal(err)
	}
}

func runTenants(configPath string, endTime time.Time) error {
	config, err := client.LoadConfig(configPath)
	if err != nil {
		return err
	}
	cluster, err := client.New(config, client.Options{Token: config.SelectToken(""), RetryTimeout: 2 * time.Minute})
	if err != nil {
		return err
	}
	defer cluster.Close()
	group, ctx := errgroup.WithContext(context.Background())
	for range tenantCount {
		submitter := &tenant{cluster: cluster, name: rand.Text(), seen: map[string]observation{}}
		group.Go(func() error { return submitter.run(ctx, endTime) })
	}
	return group.Wait()
}

type observation struct {
	submittedAt int64
	revision    uint64
}

// tenant makes one call at a time, so it must see each task's revisions in order.
type tenant struct {
	cluster    *client.Client
	name       string
	batchTimes []time.Time
	seen       map[string]observation
}

func (t *tenant) run(ctx context.Context, endTime time.Time) error {
	for time.Now().Before(endTime) {
		t.batchTimes = append(t.batchTimes, time.Now())
		last := len(t.batchTimes) - 1
		indexes := []int{last}
		if last%4 == 0 {
			indexes = append(indexes, last-mathrand.N(1+mathrand.N(last+1)))
		}
		for _, index := range indexes {
			if err := t.submitBatch(ctx, index); err != nil {
				return err
			}
		}
	}
	for index := range t.batchTimes {
		if err := t.submitBatch(ctx, index); err != nil {
			return err
		}
	}
	return t.checkListing(ctx)
}

func makeLabels(requestID string) map[string]string {
	labels := map[string]string{}
	for index := range labelCount {
		labels[fmt.Sprint("label-", index)] = fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, index, requestID)))
	}
	return labels
}

// submitBatch sends tasks whose deadlines range from the past to 20 s ahead, so that they finish at every age.
func (t *tenant) submitBatch(ctx context.Context, batchIndex int) error {
	requests := make([]*umbrav1.SubmitTaskRequest, batchSize)
	for index := range requests {
		requestID := fmt.Sprint(batchIndex, "-", index)
		requests[index] = &umbrav1.SubmitTaskRequest{Tenant: t.name, RequestId: requestID, Spec: &umbrav1.TaskSpec{
			PowerWatts: 50, Duration: durationpb.New(time.Second), Labels: makeLabels(requestID),
			Deadline: timestamppb.New(t.batchTimes[batchIndex].Add(time.Duration(index%40-19) * time.Second)),
			Driver:   &umbrav1.TaskSpec_Synthetic{Synthetic: &umbrav1.SyntheticJob{}},
		}}
	}
	results, err := t.cluster.SubmitMany(ctx, requests)
	for index := 0; err == nil && index < len(results); index++ {
		if err = results[index].Err; err == nil {
			err = t.observeTask(results[index].Task)
		}
	}
	return err
}

func (t *tenant) observeTask(task *umbrav1.Task) error {
	current := observation{task.SubmittedAt.AsTime().UnixNano(), task.Revision}
	earlier, wasSeen := t.seen[task.RequestId]
	if current.submittedAt == 0 || wasSeen && (current.submittedAt != earlier.submittedAt || current.revision < earlier.revision) {
		return fmt.Errorf("tenant %s: task %s is %+v, after %+v", t.name, task.RequestId, current, earlier)
	}
	t.seen[task.RequestId] = current
	return nil
}

func (t *tenant) checkListing(ctx context.Context) error {
	unlisted := maps.Clone(t.seen)
	for task, err := range t.cluster.ListTasks(ctx, &umbrav1.TaskFilter{Tenant: t.name}) {
		if err != nil {
			return err
		}
		if _, isExpected := unlisted[task.RequestId]; !isExpected || !maps.Equal(task.Spec.Labels, makeLabels(task.RequestId)) {
			return fmt.Errorf("tenant %s: task %s is listed twice, or differs from every submission", t.name, task.RequestId)
		}
		if err := t.observeTask(task); err != nil {
			return err
		}
		delete(unlisted, task.RequestId)
	}
	if len(unlisted) > 0 {
		return fmt.Errorf("tenant %s: %d of %d tasks are not listed", t.name, len(unlisted), len(t.seen))
	}
	log.Printf("tenant %s: all %d tasks are intact", t.name, len(t.seen))
	return nil
}
