// Package load generates open-loop task submissions and measures their answers.
// It knows nothing about the system under test, so Umbra and its peers in
// bench/ get the same requests and the same clock.
package load

import (
	"cmp"
	"errors"
	"math"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/kobalt-orbital/umbra/internal/scenario"
)

// Workload describes the requests.
type Workload struct {
	// TenantCount tenants submit at rates that follow Zipf's law.
	TenantCount int
	// Platforms are hot in this order, also by Zipf's law.
	Platforms []string
	// PinnedShare is the share of requests that name one platform.
	PinnedShare float64
	// Power and duration are log-normal with these means.
	MeanPowerWatts float64
	MeanDuration   time.Duration
	// CheckpointShare is the share of jobs that commit one checkpoint. The others end before their first.
	CheckpointShare float64
	// StartDelay, if nonzero, makes each task wait between one and two times this long.
	StartDelay time.Duration
	// IsMixed adds what makes a full fleet hard to plan: priorities, elastic jobs, tight deadlines and job arrays.
	IsMixed bool
}

// Shape of the distributions. The tail of power reaches about half a cell.
const (
	powerSigma    = 1.0
	durationSigma = 0.5
	maxPowerWatts = 900
	// A deadline is minimumSlack plus 2 to 10 durations after the earliest start.
	minimumSlack = 10 * time.Second
	// In a mixed workload it is mixedSlack plus 1.1 to 1.5 durations for tightShare of the tasks, and otherwise plus 2 to 6.
	mixedSlack = 3 * time.Second
	tightShare = 0.4
	// arrayProbability of the mixed requests begin an array of up to maxArrayLength, which then has about a fifth of the tasks.
	arrayProbability = 0.005
	maxArrayLength   = 100
	// maxMeanPowerWatts keeps the mean clear of maxPowerWatts.
	maxMeanPowerWatts = 120
)

// NewWorkload returns the default workload. At 100,000 requests/s it runs 200,000 jobs of 4 MW in all.
func NewWorkload() Workload {
	return Workload{TenantCount: 3000, PinnedShare: 0.1, MeanPowerWatts: 20, MeanDuration: 2 * time.Second}
}

// ScaleToOffer returns the mixed workload in which rate requests a second ask for watts. It lengthens the jobs only if their power cannot suffice.
func (w Workload) ScaleToOffer(watts, rate float64) Workload {
	w.IsMixed = true
	w.MeanPowerWatts = min(watts/rate/w.MeanDuration.Seconds(), maxMeanPowerWatts)
	w.MeanDuration = time.Duration(watts / rate / w.MeanPowerWatts * float64(time.Second))
	return w
}

// Validate returns an error that names the value that is out of range.
func (w Workload) Validate() error {
	switch {
	case w.TenantCount < 1 || w.TenantCount > 10_000_000:
		return errors.New("the number of tenants must be from 1 to 10,000,000")
	case w.MeanPowerWatts <= 0 || w.MeanDuration <= 0:
		return errors.New("the mean power and the mean duration must be positive")
	}
	return nil
}

// Request is one submission.
type Request struct {
	Tenant, RequestID string
	// Platform is empty unless the task is pinned.
	Platform   string
	PowerWatts float64
	// MinPowerWatts is 0 for a rigid job. At most one of the priorities is set, and none for a standard job.
	MinPowerWatts       float64
	IsCritical, IsBatch bool
	Duration            time.Duration
	CheckpointInterval  time.Duration
	// EarliestStart is zero for a task that may start at once.
	EarliestStart, Deadline time.Time
	// Scheduled is when the request was due to be sent. Latency counts from it.
	Scheduled time.Time
}

// generator draws requests. Its tables are shared, and its methods are safe for concurrent use.
type generator struct {
	Workload
	tenants                    []string
	tenantTable, platformTable scenario.Zipf
}

func newGenerator(workload Workload) *generator {
	g := &generator{Workload: workload, tenantTable: scenario.NewZipf(workload.TenantCount, 1), platformTable: scenario.NewZipf(len(workload.Platforms), 1)}
	for index := range workload.TenantCount {
		g.tenants = append(g.tenants, "tenant-"+strconv.Itoa(index))
	}
	return g
}

func drawLogNormal(random *rand.Rand, mean, sigma float64) float64 {
	return mean * math.Exp(sigma*random.NormFloat64()-sigma*sigma/2)
}

// drawRequestID ignores the seed: an ID must be fresh, and sequential IDs would flatter an ordered index.
func drawRequestID() string { return strconv.FormatUint(rand.Uint64(), 36) }

// appendRequests appends one request, or the requests of a job array.
func (g *generator) appendRequests(requests []*Request, random *rand.Rand, scheduled time.Time) []*Request {
	request, length := g.drawRequest(random, scheduled), 1
	if g.IsMixed {
		mixRequest(random, &request)
		if random.Float64() < arrayProbability {
			length += random.IntN(maxArrayLength)
		}
	}
	requests = append(requests, &request)
	for range length - 1 {
		member := request
		member.RequestID = drawRequestID()
		requests = append(requests, &member)
	}
	return requests
}

func mixRequest(random *rand.Rand, request *Request) {
	priority := random.Float64()
	request.IsCritical, request.IsBatch = priority < 0.05, priority >= 0.65
	if random.Float64() < 0.5 {
		request.MinPowerWatts = math.Ceil(6*request.PowerWatts) / 10
	}
	slackFactor := 2 + 4*random.Float64()
	if random.Float64() < tightShare {
		slackFactor = 1.1 + 0.4*random.Float64()
	}
	start := cmp.Or(request.EarliestStart, request.Scheduled)
	request.Deadline = start.Add(mixedSlack + time.Duration(slackFactor*float64(request.Duration))).Truncate(time.Millisecond)
}

func (g *generator) drawRequest(random *rand.Rand, scheduled time.Time) Request {
	duration := time.Duration(drawLogNormal(random, float64(g.MeanDuration), durationSigma)).Truncate(time.Millisecond) + time.Millisecond
	request := Request{
		Tenant:     g.tenants[g.tenantTable.DrawIndex(random)],
		RequestID:  drawRequestID(),
		PowerWatts: min(math.Ceil(10*drawLogNormal(random, g.MeanPowerWatts, powerSigma))/10, maxPowerWatts),
		Duration:   duration,
		Scheduled:  scheduled,
	}
	start := scheduled
	if g.StartDelay > 0 {
		start = start.Add(g.StartDelay + time.Duration(random.Int64N(int64(g.StartDelay))))
		request.EarliestStart = start.Truncate(time.Millisecond)
	}
	request.Deadline = start.Add(minimumSlack + time.Duration((2+8*random.Float64())*float64(duration))).Truncate(time.Millisecond)
	if len(g.Platforms) > 0 && random.Float64() < g.PinnedShare {
		request.Platform = g.Platforms[g.platformTable.DrawIndex(random)]
	}
	request.CheckpointInterval = time.Second + 2*duration
	if random.Float64() < g.CheckpointShare {
		request.CheckpointInterval = (duration * 3 / 5).Truncate(time.Millisecond)
	}
	return request
}
