package gateway

import (
	"container/list"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

const (
	// SendBudgetBytes is the memory for the responses that clients have not read. An account may
	// hold as much as remains free, so at most half, and always minSendShareBytes or one response.
	SendBudgetBytes   = 256 << 20
	minSendShareBytes = 8 << 20
	// responseOverheadBytes covers a response's stream and its smallest buffer.
	responseOverheadBytes = 4 << 10
	// connectExpansion covers the decoded message and the growing buffer of a Connect response.
	connectExpansion = 4
	// stalledResponseAge is the age at which a response loses its connection, if its account needs the memory.
	stalledResponseAge = 10 * time.Second
)

var errUnreadResponses = status.Error(codes.ResourceExhausted,
	"the caller has too many unread responses on this server; the call may have taken effect, and is safe to retry")

// sendBudget bounds the responses from their encoding until their connection has taken them. The zero value is valid.
type sendBudget struct {
	mutex     sync.Mutex
	heldBytes int64
	byAccount map[string]*sendShare
}

type sendShare struct {
	heldBytes int64
	// charges holds *responseCharge, oldest first.
	charges list.List
}

// responseCharge is the part of a sendBudget that one response holds.
type responseCharge struct {
	connection *trackedConn
	account    string
	byteCount  int64
	chargedAt  time.Time
	// The elements are nil after the release.
	shareElement, connectionElement *list.Element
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

// add records charge if its account has room. Otherwise it returns a connection of the account that has stalled, or nil.
func (b *sendBudget) add(charge *responseCharge) (isCharged bool, stalled *trackedConn) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if charge.connection.isClosed.Load() {
		return false, nil
	}
	share := b.byAccount[charge.account]
	if share == nil {
		if b.byAccount == nil {
			b.byAccount = map[string]*sendShare{}
		}
		share = &sendShare{}
		b.byAccount[charge.account] = share
	} else if share.heldBytes+charge.byteCount > max(minSendShareBytes, SendBudgetBytes-b.heldBytes) {
		if oldest := share.charges.Front().Value.(*responseCharge); charge.chargedAt.Sub(oldest.chargedAt) >= stalledResponseAge {
			stalled = oldest.connection
		}
		return false, stalled
	}
	share.heldBytes += charge.byteCount
	b.heldBytes += charge.byteCount
	charge.shareElement, charge.connectionElement = share.charges.PushBack(charge), charge.connection.responses.PushBack(charge)
	return true, nil
}

// release may be called more than once.
func (c *responseCharge) release() {
	budget := &c.connection.gateway.responses
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	if c.shareElement != nil {
		budget.remove(c)
	}
}

// releaseConnection frees the responses of a closed connection, whose buffers grpc-go may leave to the garbage collector.
func (b *sendBudget) releaseConnection(connection *trackedConn) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for connection.responses.Len() > 0 {
		b.remove(connection.responses.Front().Value.(*responseCharge))
	}
}

func (b *sendBudget) remove(charge *responseCharge) {
	share := b.byAccount[charge.account]
	share.charges.Remove(charge.shareElement)
	charge.connection.responses.Remove(charge.connectionElement)
	charge.shareElement, charge.connectionElement = nil, nil
	share.heldBytes -= charge.byteCount
	b.heldBytes -= charge.byteCount
	if share.charges.Len() == 0 {
		delete(b.byAccount, charge.account)
	}
}

// chargedResponse carries a response's charge to boundedGRPCCodec.
type chargedResponse struct {
	message any
	charge  *responseCharge
}

func newChargedResponse(meter *CallMeter, message any) (any, error) {
	charge, err := meter.chargeResponse(message, 1)
	if err != nil {
		return nil, err
	}
	return chargedResponse{message, charge}, nil
}

// Marshal encodes a chargedResponse. grpc-go queues the result and ends the call
// without waiting for the client, so only the return of the buffer shows that it was sent.
func (c boundedGRPCCodec) Marshal(value any) (mem.BufferSlice, error) {
	// grpc-go returns no smaller buffer to its pool.
	const minPooledBytes = 2 << 10
	response := value.(chargedResponse)
	encoded, err := c.CodecV2.Marshal(response.message)
	if err != nil {
		response.charge.release()
		return nil, err
	}
	defer encoded.Free()
	pool := releasingPool{mem.DefaultBufferPool(), response.charge}
	buffer := pool.Get(max(encoded.Len(), minPooledBytes))
	*buffer = (*buffer)[:encoded.CopyTo(*buffer)]
	return mem.BufferSlice{mem.NewBuffer(buffer, pool)}, nil
}

// releasingPool releases charge when it gets a buffer back.
type releasingPool struct {
	mem.BufferPool
	charge *responseCharge
}

func (p releasingPool) Put(buffer *[]byte) {
	p.charge.release()
	p.BufferPool.Put(buffer)
}
