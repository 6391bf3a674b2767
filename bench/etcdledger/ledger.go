package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/kobalt-orbital/umbra/internal/harness/bench/load"
)

const (
	// customerWatts is a cell's limit less its safety share, as in "umbra bench".
	customerWatts = 1700
	queueCapacity = 1 << 18
)

// ledger divides the cells among workers, each with one transaction in flight,
// so a cached budget is never stale and no compare-and-swap conflicts.
type ledger struct {
	client    *clientv3.Client
	platforms map[string][]*cell
	cells     []*cell
	batchSize int
}

// cell is the cached budget of one cell. Only its worker uses it.
type cell struct {
	key          string
	revision     int64
	reservations []reservation
	queue        chan<- pendingRequest
}

type reservation struct {
	end   time.Time
	watts float64
}

type pendingRequest struct {
	*load.Request
	cell     *cell
	recorder *load.Recorder
}

func newLedger(ctx context.Context, client *clientv3.Client, platforms []string, isBatched bool) *ledger {
	l := &ledger{client: client, platforms: map[string][]*cell{}, batchSize: 1}
	workerCount := 256
	if isBatched {
		l.batchSize, workerCount = 64, 8
	}
	queues := make([]chan pendingRequest, workerCount)
	for index := range queues {
		queues[index] = make(chan pendingRequest, 2*queueCapacity/workerCount)
		go l.runWorker(ctx, queues[index])
	}
	for _, platform := range platforms {
		for index := range cellsPerPlatform {
			added := &cell{key: fmt.Sprintf("budget/%s-c%d", platform, index), queue: queues[len(l.cells)%workerCount]}
			l.cells, l.platforms[platform] = append(l.cells, added), append(l.platforms[platform], added)
		}
	}
	return l
}

// submit passes each request to the worker of a random eligible cell.
func (l *ledger) submit(requests []*load.Request, recorder *load.Recorder) {
	for _, request := range requests {
		eligible := l.cells
		if request.Platform != "" {
			eligible = l.platforms[request.Platform]
		}
		selected := eligible[rand.IntN(len(eligible))]
		selected.queue <- pendingRequest{request, selected, recorder}
	}
}

func (l *ledger) runWorker(ctx context.Context, queue <-chan pendingRequest) {
	for {
		select {
		case <-ctx.Done():
			return
		case first := <-queue:
			batch := []pendingRequest{first}
			for len(batch) < l.batchSize && len(queue) > 0 {
				batch = append(batch, <-queue)
			}
			l.decideBatch(ctx, batch)
		}
	}
}

func (l *ledger) decideBatch(ctx context.Context, batch []pendingRequest) {
	now := time.Now()
	answers := make([]load.Answer, len(batch))
	var cells []*cell
	var comparisons []clientv3.Cmp
	var operations []clientv3.Op
	for index, request := range batch {
		answer := load.Answer{Request: request.Request, Outcome: "OUTCOME_DEFERRED"}
		answer.IsReserved = request.cell.reserve(now, request.Request)
		if answer.IsReserved {
			answer.Outcome = "OUTCOME_ACCEPTED"
		}
		answers[index] = answer
		key := "decision/" + request.Tenant + "/" + request.RequestID
		decision := fmt.Sprintf(`{"version":1,"outcome":%q,"cell":%q,"power_watts":%g,"start":%d,"end":%d,"deadline":%d}`,
			answer.Outcome, request.cell.key, request.PowerWatts, now.UnixMilli(), now.Add(request.Duration).UnixMilli(), request.Deadline.UnixMilli())
		comparisons = append(comparisons, clientv3.Compare(clientv3.CreateRevision(key), "=", 0))
		operations = append(operations, clientv3.OpPut(key, decision))
		if !slices.Contains(cells, request.cell) {
			cells = append(cells, request.cell)
		}
	}
	for _, cell := range cells {
		comparisons = append(comparisons, clientv3.Compare(clientv3.ModRevision(cell.key), "=", cell.revision))
		operations = append(operations, clientv3.OpPut(cell.key, fmt.Sprint(cell.sumWatts())))
	}
	response, err := l.client.Txn(ctx).If(comparisons...).Then(operations...).Commit()
	if err == nil && !response.Succeeded {
		err = errors.New("a compare-and-swap failed")
	} else if err == nil {
		for _, cell := range cells {
			cell.revision = response.Header.Revision
		}
	}
	for index, answer := range answers {
		answer.Err = err
		batch[index].recorder.RecordAnswers(answer)
	}
}

// reserve releases the jobs that have ended, and reserves request if it fits.
func (c *cell) reserve(now time.Time, request *load.Request) bool {
	c.reservations = slices.DeleteFunc(c.reservations, func(held reservation) bool { return held.end.Before(now) })
	if c.sumWatts()+request.PowerWatts > customerWatts {
		return false
	}
	c.reservations = append(c.reservations, reservation{now.Add(request.Duration), request.PowerWatts})
	return true
}

func (c *cell) sumWatts() (watts float64) {
	for _, held := range c.reservations {
		watts += held.watts
	}
	return watts
}
