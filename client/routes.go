package client

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/cluster/slot"
)

const (
	// routeRefreshInterval is the least time between two fetches of the routes.
	routeRefreshInterval = 250 * time.Millisecond
	// routeQuarantinePeriod is the time for which a shard's requests avoid a leader that failed one. It covers an election.
	routeQuarantinePeriod = time.Second
	// noShard is beyond every table.
	noShard = math.MaxInt32
)

// routeTable says which server decides a request without forwarding it. It only
// saves work: any server takes any request, so a stale table is never wrong. It is immutable.
type routeTable struct {
	slots []uint32
	// leaders is indexed by shard. An entry is nil if the leader is unknown, or is not among the endpoints.
	leaders []*route
	// addresses has "" for a shard of which the answering server knew no leader.
	addresses []string
}

// route is the way to one shard. It fails apart from its server, which may serve other shards well.
type route struct {
	server   *endpoint
	failedAt atomic.Int64
}

// recordAnswer ends the quarantine of a leader that was only slow. r may be nil.
func (r *route) recordAnswer(server *endpoint) {
	if r != nil && r.server == server && r.failedAt.Load() != 0 {
		r.failedAt.Store(0)
	}
}

// tokenRoutes is the part of routing that depends on a client's token.
type tokenRoutes struct {
	// tenant is nil until the routes have been fetched with the token.
	tenant     atomic.Pointer[string]
	isFetching atomic.Bool
	fetchedAt  atomic.Int64
}

// keyedRequest is a request message that names one task.
type keyedRequest interface {
	GetTenant() string
	GetRequestId() string
}

// findShard returns the request's home shard, or 0 if that is unknown.
func (c *Client) findShard(request keyedRequest) uint32 {
	table, tenant := c.pool.routes.Load(), request.GetTenant()
	if table == nil || len(table.leaders) == 1 {
		return 0
	}
	if own := c.tokenRoutes.tenant.Load(); tenant == "" && own != nil {
		tenant = *own
	}
	return table.slots[slot.Compute(tenant, request.GetRequestId())]
}

// findRequestShard returns the home shard of a request that names a task, or of the first
// of a batch. One shard needs no routes, because the preferred server follows its leader.
func (c *Client) findRequestShard(request any) uint32 {
	if batch, isBatch := request.(*umbrav1.SubmitTasksRequest); isBatch && len(batch.GetRequests()) > 0 {
		request = batch.Requests[0]
	}
	keyed, isKeyed := request.(keyedRequest)
	if table := c.pool.routes.Load(); !isKeyed || table == nil || len(table.leaders) == 1 {
		return noShard
	}
	return c.findShard(keyed)
}

// findRoute returns nil unless the shard has a known leader that has not just failed.
func (p *endpointPool) findRoute(shard uint32) *route {
	table := p.routes.Load()
	if table == nil || int(shard) >= len(table.leaders) {
		return nil
	}
	if leader := table.leaders[shard]; leader != nil && p.readClock()-leader.failedAt.Load() >= int64(routeQuarantinePeriod) {
		return leader
	}
	return nil
}

func (p *endpointPool) isLeaderless(shard uint32) bool {
	table := p.routes.Load()
	return table != nil && int(shard) < len(table.addresses) && table.addresses[shard] == ""
}

// recordRouteFailure steers requests away from server, and from leader, which may be nil, if that led to it.
func (c *Client) recordRouteFailure(leader *route, server *endpoint) {
	c.pool.recordFailure(server)
	if leader != nil && leader.server == server {
		leader.failedAt.Store(c.pool.readClock())
	}
}

// refreshRoutes fetches the routes in the background, unless it has just done so.
func (c *Client) refreshRoutes() {
	own := c.tokenRoutes
	if c.pool.readClock()-own.fetchedAt.Load() >= int64(routeRefreshInterval) && own.isFetching.CompareAndSwap(false, true) {
		go func() {
			defer own.isFetching.Store(false)
			c.fetchRoutes(context.Background())
		}()
	}
}

// fetchRoutes keeps the present routes if it fails.
func (c *Client) fetchRoutes(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, bulkSilenceTimeout)
	defer cancel()
	response, err := c.Tasks.GetRoutes(ctx, &umbrav1.GetRoutesRequest{})
	c.tokenRoutes.fetchedAt.Store(c.pool.readClock())
	if err == nil {
		c.acceptRoutes(response)
	}
}

func (c *Client) acceptRoutes(response *umbrav1.GetRoutesResponse) {
	if len(response.Slots) == slot.Count && int(slices.Max(response.Slots)) < len(response.Leaders) {
		c.tokenRoutes.tenant.Store(&response.Tenant)
		c.pool.replaceRoutes(response)
	}
}

// replaceRoutes keeps the route to each leader that has not changed, and so its time of failure.
func (p *endpointPool) replaceRoutes(response *umbrav1.GetRoutesResponse) {
	previous, table := p.routes.Load(), &routeTable{slots: response.Slots, addresses: response.Leaders, leaders: make([]*route, len(response.Leaders))}
	if previous != nil {
		copy(table.leaders, previous.leaders)
	}
	for shard, address := range response.Leaders {
		index := slices.IndexFunc(p.endpoints, func(server *endpoint) bool { return server.address == address })
		if known := table.leaders[shard]; index < 0 {
			table.leaders[shard] = nil
		} else if known == nil || known.server != p.endpoints[index] {
			table.leaders[shard] = &route{server: p.endpoints[index]}
		}
	}
	p.routes.Store(table)
}
