package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/peer"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	// handshakeTimeout bounds an accepted handshake. It is long, since the dialer follows its progress and abandons one that stalls.
	handshakeTimeout = time.Minute
	// scheduleTimeout is how far this cell's schedule may lag behind a peer's, on an ideal ground link.
	scheduleTimeout = 3 * time.Second
	// maxIdleConnectionsPerCell counts those dialed and those accepted.
	maxIdleConnectionsPerCell = 128
)

// newConnectionPool returns a pool that takes at most a quarter of the process's file descriptors.
func newConnectionPool(cellCount int) *checkpoint.ConnectionPool {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // fails only for an unknown resource
	return checkpoint.NewConnectionPool(min(cellCount*maxIdleConnectionsPerCell, int(limit.Cur/4)))
}

func (a *agent) acceptTransfers() {
	defer context.AfterFunc(a.ctx, func() { a.Listener.Close() })()
	for failureCount := 0; a.ctx.Err() == nil; {
		raw, err := a.Listener.Accept()
		if err != nil {
			failureCount++
			wait.Sleep(a.ctx, computeRetryDelay(failureCount))
			continue
		}
		failureCount = 0
		a.goroutines.Go(func() {
			if err := a.serveTransfer(raw); err != nil {
				a.Logger.Debug("incoming transfer failed", "error", err)
			}
		})
	}
}

func (a *agent) serveTransfer(raw net.Conn) error {
	handshakeCtx, cancel := context.WithTimeout(a.ctx, handshakeTimeout)
	connection, route, err := peer.Accept(handshakeCtx, raw, a.Credentials)
	cancel()
	if err != nil {
		return err
	}
	c := a.cellsByName[route.TargetCell]
	if c == nil {
		connection.Close()
		return fmt.Errorf("this process does not serve cell %q", route.TargetCell)
	}
	connection = a.paceGroundLink(route.SourceCell, connection, raw)
	return c.transport.Accept(a.ctx, route.SourceCell, meteredConnection{a.WrapTransfer(connection), c})
}

// endTransfer follows each transfer that authorizeTransfer has allowed.
func (c *cell) endTransfer(access checkpoint.Access, err error) {
	c.applyInput(func(int64) {
		switch id := uint64(access.Object); {
		case access.Write:
			c.core.EndPush(id)
			if err != nil {
				c.core.SuspectDisk()
			}
		case errors.Is(err, checkpoint.ErrCorrupt):
			c.core.SuspectObject(id)
		case errors.Is(err, checkpoint.ErrNotFound):
			c.core.RecheckObject(id)
		}
	})
}

// authorizeTransfer waits briefly for a schedule that allows the access. Out of contact it refuses a read at once, so that the reader tries another holder.
func (c *cell) authorizeTransfer(ctx context.Context, access checkpoint.Access) (checkpoint.Permit, error) {
	id, peerCell := uint64(access.Object), access.Peer
	ctx, cancel := context.WithTimeout(ctx, scheduleTimeout+time.Duration(c.agent.linkAllowance.Load()))
	defer cancel()
	var replicaToken uint64
	var byteCount int64
	var lacksLease, isAllowed bool
	_ = c.waitUntil(ctx, func() bool { // After an error, isAllowed is false.
		if access.Write && len(access.Capability) > 0 && c.core.IsOutOfContact(c.agent.getTime()) {
			c.applyPeerRecord(access)
		}
		byteCount = c.core.GetDataBytes(id)
		if !access.Write {
			isAllowed = c.core.MayRead(id, peerCell) || c.core.HasResult(id, access.Capability)
			return isAllowed || c.core.IsOutOfContact(c.agent.getTime())
		}
		lacksLease = !c.hasLease
		if c.hasLease {
			replicaToken = c.core.BeginPush(id, peerCell)
		}
		isAllowed = replicaToken != 0
		return isAllowed
	})
	if lacksLease {
		return checkpoint.Permit{}, fmt.Errorf("cell %s has no current reading, and so no heat to receive with", c.name)
	} else if !isAllowed {
		return checkpoint.Permit{}, fmt.Errorf("the schedule of cell %s does not share object %d with %q", c.name, id, peerCell)
	}
	endWork := c.agent.BeginWork(byteCount)
	return checkpoint.Permit{Grant: replicaToken, OnEnded: func(err error) {
		c.endTransfer(access, err)
		endWork()
	}}, nil
}

// applyPeerRecord passes the record in a push to the core, unless it is malformed or of another object. The caller holds the mutex.
func (c *cell) applyPeerRecord(access checkpoint.Access) {
	if record := (&ledgerpb.Object{}); proto.Unmarshal(access.Capability, record) == nil && record.Id == uint64(access.Object) {
		c.core.ApplyPeerRecord(c.agent.getTime(), record)
	}
}

// recordReceived runs before the receipt is sent. A move's target holds back that
// of a pre-copy until it has restored it, or the restore would fall in the pause.
func (c *cell) recordReceived(snapshot checkpoint.Snapshot) {
	hasLabel, content := c.recordCopyEvent(umbrav1.JobEventKind_JOB_EVENT_KIND_COPY_VERIFIED, snapshot), describeSnapshot(snapshot)
	c.applyInput(func(int64) { c.core.RecordReceived(uint64(snapshot.Object), content) })
	if !hasLabel && !snapshot.IsPart() {
		_ = c.waitUntil(c.agent.ctx, func() bool { return !c.shouldDelayReceipt(uint64(snapshot.Object)) }) // It fails only at shutdown.
	}
}

// shouldDelayReceipt reports whether the source of the task's move should wait for its preparation on this cell. It requires the mutex.
func (c *cell) shouldDelayReceipt(taskID uint64) bool {
	// With SharesStorage, the staging waits for the end of this push.
	move := c.core.FindTask(taskID).GetMove()
	if w := c.workspaces[taskID]; w != nil && w.isStagingArrival && (move.GetSkipsStaging() || move.GetSharesStorage()) {
		return false
	}
	return c.core.IsPreparing(taskID)
}

// dialPeer connects through the backplane proxy if the hardware names one and both cells are in orbit, and directly otherwise.
func (c *cell) dialPeer(ctx context.Context, target checkpoint.Peer) (net.Conn, error) {
	proxyAddress, proxyKey := c.agent.sensor.getBackplane()
	if c.agent.IsGround || c.agent.isOnGround(target.Name) {
		proxyAddress = ""
	}
	if address := cmp.Or(proxyAddress, target.Address); address != "" {
		return c.dialAddress(ctx, target.Name, address, proxyAddress != "", proxyKey)
	}
	s, err := c.getDialedSession()
	if err != nil {
		return nil, err
	}
	return s.dialCell(ctx, target.Name, func(address string) (net.Conn, error) { return c.dialAddress(ctx, target.Name, address, false, nil) })
}

func (c *cell) dialAddress(ctx context.Context, targetCell, address string, isProxy bool, proxyKey []byte) (net.Conn, error) {
	raw, err := c.agent.Dial(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	if isProxy {
		if err := peer.RequestRelay(ctx, raw, proxyKey, c.name, targetCell); err != nil {
			raw.Close()
			return nil, err
		}
	}
	connection, err := peer.Handshake(ctx, meteredConnection{raw, c}, c.agent.Credentials, c.name, targetCell)
	if err != nil {
		return nil, err
	}
	return c.agent.WrapTransfer(c.agent.paceGroundLink(targetCell, connection, raw)), nil
}

// checkDiskProgress implements checkpoint.TransportConfig.CheckDisk.
func (c *cell) checkDiskProgress() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.core.CheckDiskProgress(c.agent.getTime())
}
