package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/agent/peer"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/submission"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// dataRelay relays artifacts, outputs and logs from and to the cells that the
// ledger names. A server stores none of them, so any server can continue any transfer.
type dataRelay struct {
	*directoryCache
	submissions *submission.Router
}

// A running job may replace its version between the query and the connection.
const maxOpenAttempts = 5

// storedObject is an object with the records of its replicas' cells.
type storedObject struct {
	*ledgerpb.Object
	cells map[string]*ledgerpb.Cell
	shard uint32
}

// queryObject runs a query for one object. It returns nil if there is none.
func (s *dataRelay) queryObject(ctx context.Context, shard uint32, query *shardpb.Query) (*storedObject, error) {
	result, err := s.shards.Query(ctx, shard, query)
	if len(result.GetObjects()) == 0 {
		return nil, err
	}
	object := &storedObject{result.Objects[0], map[string]*ledgerpb.Cell{}, shard}
	for _, cell := range result.Cells {
		object.cells[cell.Record.Name] = cell.Record
	}
	return object, nil
}

func (o *storedObject) getPeer(cell string) checkpoint.Peer {
	return checkpoint.Peer{Name: cell, Address: o.cells[cell].GetAgent().GetAddress()}
}

// listPeers returns the replicas that include selects, in the ledger's order.
func (o *storedObject) listPeers(include func(*ledgerpb.Replica) bool) []checkpoint.Peer {
	var peers []checkpoint.Peer
	for _, replica := range o.Replicas {
		if include(replica) {
			peers = append(peers, o.getPeer(replica.Cell))
		}
	}
	return peers
}

// isLost reports whether no disk has a copy, and no job or recovery from a backup can supply one.
func (o *storedObject) isLost() bool {
	return o.ExpiresAt != 0 && !slices.ContainsFunc(o.Replicas, func(replica *ledgerpb.Replica) bool {
		cell := o.cells[replica.Cell]
		return replica.Verified && replica.Incarnation == cell.GetIncarnation() || cell.GetReconciliation() != ledgerpb.Reconciliation_RECONCILIATION_NONE
	})
}

func (o *storedObject) isGround(holder checkpoint.Peer) bool {
	return ledger.IsGround(o.cells[holder.Name])
}

func (o *storedObject) sortByLiveness(peers []checkpoint.Peer) {
	slices.SortStableFunc(peers, func(a, b checkpoint.Peer) int {
		return cmp.Compare(o.cells[b.Name].GetLiveness(), o.cells[a.Name].GetLiveness())
	})
}

// newTransport returns a transport that only dials.
func (s *dataRelay) newTransport() *checkpoint.Transport {
	return checkpoint.NewTransport(checkpoint.TransportConfig{Dial: func(ctx context.Context, cell checkpoint.Peer) (net.Conn, error) {
		raw, err := s.dial(ctx, "tcp", cell.Address)
		if err != nil {
			return nil, err
		}
		return s.authenticateCell(ctx, raw, cell.Name)
	}})
}

func (s *directoryCache) authenticateCell(ctx context.Context, raw net.Conn, cell string) (net.Conn, error) {
	connection, err := peer.Handshake(ctx, raw, s.credentials, "", cell)
	if err != nil {
		return nil, err
	}
	return &revocableConn{connection, pki.GetWatchedIdentity(connection), s}, nil
}

// revocableConn passes no data once the directory has revoked its peer. A server's own bundle has no revocations.
type revocableConn struct {
	net.Conn
	peer  pki.Identity
	cache *directoryCache
}

func (c *revocableConn) checkPeer() error {
	if c.cache.loadView().IsRevoked(c.peer) {
		return fmt.Errorf("the certificate of %s is revoked", c.peer)
	}
	return nil
}

func (c *revocableConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if err := c.checkPeer(); err != nil {
		return 0, err
	}
	return byteCount, err
}

func (c *revocableConn) Write(data []byte) (int, error) {
	if err := c.checkPeer(); err != nil {
		return 0, err
	}
	return c.Conn.Write(data)
}

// openResult connects to a holder of the acknowledged result tree of the object
// that find returns. It returns nil if there is no such tree.
func (s *dataRelay) openResult(ctx context.Context, find func() (*storedObject, error)) (*checkpoint.RemoteTree, error) {
	return s.openTree(ctx, checkpoint.ResultTree, find)
}

// openTree is openResult for either tree. find must ensure that a requested state tree exists.
func (s *dataRelay) openTree(ctx context.Context, kind checkpoint.TreeKind, find func() (*storedObject, error)) (*checkpoint.RemoteTree, error) {
	for attempt := 1; ; attempt++ {
		object, err := find()
		if err != nil || object == nil || len(object.Content.GetResultTree()) == 0 {
			return nil, err
		}
		if object.isLost() {
			return nil, status.Error(codes.DataLoss, "every copy of the data was destroyed")
		}
		// A random order spreads the load, and takes a retry away from a damaged copy.
		holders := object.listPeers((*ledgerpb.Replica).GetVerified)
		rand.Shuffle(len(holders), func(a, b int) { holders[a], holders[b] = holders[b], holders[a] })
		holders = append(slices.DeleteFunc(slices.Clone(holders), func(holder checkpoint.Peer) bool { return !object.isGround(holder) }), slices.DeleteFunc(holders, object.isGround)...)
		object.sortByLiveness(holders)
		version := checkpoint.Version{Epoch: object.Content.Epoch, Sequence: object.Content.Sequence}
		errs := []error{errors.New("no cell serves a verified copy")}
		for _, holder := range holders {
			tree, err := s.newTransport().OpenTree(ctx, holder, checkpoint.ObjectID(object.Id), version, kind, peer.RelayPriority)
			if err == nil {
				return tree, nil
			}
			errs = append(errs, err)
		}
		if err := errors.Join(errs...); attempt == maxOpenAttempts || !errors.Is(err, checkpoint.ErrNotFound) {
			return nil, convertCellError(ctx, err)
		}
	}
}

// convertCellError makes a failure of a cell retryable. It keeps the status of a
// failed send to the client.
func convertCellError(ctx context.Context, err error) error {
	if _, isStatus := status.FromError(err); isStatus {
		return err
	}
	if ctx.Err() != nil {
		return status.FromContextError(ctx.Err()).Err()
	}
	return status.Error(codes.Unavailable, err.Error())
}
