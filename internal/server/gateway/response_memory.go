package gateway

import (
	"cmp"
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

const (
	// responseOverheadBytes covers a response's stream and its smallest buffer.
	responseOverheadBytes = 4 << 10
	// connectExpansion covers the decoded message and the growing buffer of a Connect response.
	connectExpansion = 4

	defaultStalledResponseAge = 10 * time.Second
)

var errUnreadResponses = status.Error(codes.ResourceExhausted,
	"the caller has too many unread responses on this server; the call may have taken effect, and is safe to retry")

// unreadResponses lists the responses from their encoding until their connection has taken them. The zero value is valid.
type unreadResponses struct {
	mutex sync.Mutex
	// byAccount holds nonempty lists of *responseCharge, oldest first.
	byAccount map[string]*list.List
}

// responseCharge is the memory that one response holds.
type responseCharge struct {
	connection *trackedConn
	account    string
	byteCount  int64
	chargedAt  time.Time
	// The elements are nil after the release.
	accountElement, connectionElement *list.Element
}

// chargeResponse reserves expansion times the size of message, or fails with errUnreadResponses.
func (m *CallMeter) chargeResponse(message any, expansion int) (*responseCharge, error) {
	charge := &responseCharge{
		connection: m.connection, account: m.account, chargedAt: time.Now(),
		byteCount: int64(responseOverheadBytes + expansion*measureMessage(message)),
	}
	for {
		isCharged, stalled := m.connection.gateway.responses.add(charge)
		if isCharged {
			return charge, nil
		}
		if stalled == nil {
			return nil, errUnreadResponses
		}
		stalled.Close()
	}
}

func measureMessage(message any) int {
	if generated, ok := message.(interface{ SizeVT() int }); ok {
		return generated.SizeVT()
	}
	return proto.Size(message.(proto.Message))
}

// add records charge if its account is below its share. Otherwise it returns a connection of the account that has stalled, or nil.
func (b *unreadResponses) add(charge *responseCharge) (isCharged bool, stalled *trackedConn) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if charge.connection.isClosed.Load() {
		return false, nil
	}
	charges := b.byAccount[charge.account]
	if !charge.connection.gateway.memory.TryAcquire(memoryAccount{charge.account, true}, charge.byteCount) {
		oldest := charges.Front().Value.(*responseCharge)
		if charge.chargedAt.Sub(oldest.chargedAt) >= cmp.Or(charge.connection.gateway.config.StalledResponseAge, defaultStalledResponseAge) {
			stalled = oldest.connection
		}
		return false, stalled
	}
	if charges == nil {
		if b.byAccount == nil {
			b.byAccount = map[string]*list.List{}
		}
		charges = list.New()
		b.byAccount[charge.account] = charges
	}
	charge.accountElement = charges.PushBack(charge)
	charge.connectionElement = charge.connection.responses.PushBack(charge)
	return true, nil
}

func (b *unreadResponses) remove(charge *responseCharge) {
	charges := b.byAccount[charge.account]
	charges.Remove(charge.accountElement)
	charge.connection.responses.Remove(charge.connectionElement)
	charge.accountElement, charge.connectionElement = nil, nil
	charge.connection.gateway.memory.Release(memoryAccount{charge.account, true}, charge.byteCount)
	if charges.Len() == 0 {
		delete(b.byAccount, charge.account)
	}
}

// release may be called more than once.
func (c *responseCharge) release() {
	budget := &c.connection.gateway.responses
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	if c.accountElement != nil {
		budget.remove(c)
	}
}

// releaseConnection frees the responses of a closed connection, whose buffers grpc-go may leave to the garbage collector.
func (b *unreadResponses) releaseConnection(connection *trackedConn) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for connection.responses.Len() > 0 {
		b.remove(connection.responses.Front().Value.(*responseCharge))
	}
}

// chargedResponse carries a response's charge to boundedGRPCCodec. It is then both the encoded
// response and the pool of its memory, and so learns when grpc-go is done with it.
type chargedResponse struct {
	mem.Buffer
	mem.BufferPool
	ctx      context.Context
	message  any
	charge   *responseCharge
	wasFreed atomic.Bool
}

func newChargedResponse(ctx context.Context, message any) (any, error) {
	charge, err := getCallMeter(ctx).chargeResponse(message, 1)
	if err != nil {
		return nil, err
	}
	return &chargedResponse{BufferPool: mem.DefaultBufferPool(), ctx: ctx, message: message, charge: charge}, nil
}

// Marshal encodes a chargedResponse. grpc-go queues the result and ends the call
// without waiting for the client, so only the return of the buffer shows that it was sent.
func (c boundedGRPCCodec) Marshal(value any) (mem.BufferSlice, error) {
	// grpc-go returns no smaller buffer to its pool.
	const minPooledBytes = 2 << 10
	response := value.(*chargedResponse)
	encoded, err := c.CodecV2.Marshal(response.message)
	response.message = nil // The charge covers only the encoding.
	if err != nil {
		response.charge.release()
		return nil, err
	}
	defer encoded.Free()
	buffer := response.Get(max(encoded.Len(), minPooledBytes))
	*buffer = (*buffer)[:encoded.CopyTo(*buffer)]
	response.Buffer = mem.NewBuffer(buffer, response)
	return mem.BufferSlice{response}, nil
}

// Put is called once the buffer has no reference.
func (r *chargedResponse) Put(buffer *[]byte) {
	r.charge.release()
	r.BufferPool.Put(buffer)
}

// Free drops one reference. grpc-go never drops that of a message which it queues just after a reset of
// its stream. The first call precedes the return of SendMsg, so ctx has then ended only by such a reset.
func (r *chargedResponse) Free() {
	if isReset := r.ctx.Err() != nil; !r.wasFreed.Swap(true) && isReset {
		r.charge.release()
	}
	r.Buffer.Free()
}
