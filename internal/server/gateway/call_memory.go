package gateway

import (
	"context"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/base/admission"
	"github.com/kobalt-orbital/umbra/internal/base/workers"
)

// One pool bounds the memory of the API's clients. Each of them has one account
// for its calls in progress, with their requests, and one for its unread responses.
const (
	memoryCapacityBytes = 512 << 20
	minShareBytes       = 8 << 20
	// MaxShareBytes is the most that one account of the pool may hold.
	MaxShareBytes = 8 * MaxRequestBytes
	// CallOverheadBytes covers a call's goroutine and stream.
	CallOverheadBytes = 16 << 10
	// maxGzipRatio is the limit of DEFLATE, in which two bits encode at most 258 bytes.
	maxGzipRatio = 1032
)

var errOverBudget = status.Errorf(codes.ResourceExhausted,
	"the caller's calls in progress exceed its share of this server's memory, which is at most %d MiB; the call is safe to retry", MaxShareBytes>>20)

// memoryAccount keeps responses apart, so that a flood of waiting calls does not cost the admitted ones their answers.
type memoryAccount struct {
	name           string
	isForResponses bool
}

func newMemoryPool() *admission.Pool[memoryAccount] {
	return admission.NewPool[memoryAccount](admission.Limits{Capacity: memoryCapacityBytes, MinShare: minShareBytes, MaxShare: MaxShareBytes})
}

// CallMeter counts the request bytes that one call holds, from their arrival until the call ends or asks
// for its next message. A call that exceeds its account's share fails, which lets the others complete. A nil meter counts nothing.
type CallMeter struct {
	connection *trackedConn
	// account is set before the handler runs.
	account string
	// isComplete is set once the client's last frame has arrived.
	isComplete atomic.Bool

	mutex      sync.Mutex
	heldBytes  int64
	isCharged  bool
	isExceeded bool
	// interrupt, if set, ends the wait for a message.
	interrupt func()
}

type meterKey struct{}

func getCallMeter(ctx context.Context) *CallMeter {
	m, _ := ctx.Value(meterKey{}).(*CallMeter)
	return m
}

// ChargeCall counts the call of ctx against its account until EndCall is called on the result, or refuses it.
func ChargeCall(ctx context.Context) (*CallMeter, error) {
	m := getCallMeter(ctx)
	if m == nil {
		return nil, nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isCharged = m.connection.gateway.memory.TryAcquire(memoryAccount{name: m.account}, CallOverheadBytes+m.heldBytes)
	if !m.isCharged {
		return nil, errOverBudget
	}
	return m, nil
}

// EndCall frees what the call holds.
func (m *CallMeter) EndCall() {
	if m != nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.connection.gateway.memory.Release(memoryAccount{name: m.account}, CallOverheadBytes+m.heldBytes)
		m.isCharged = false
	}
}

// addBytes counts bytes that have arrived or, with a negative byteCount, been freed. It returns the account's excess over its share.
func (m *CallMeter) addBytes(byteCount int64) (excessBytes int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	byteCount = max(byteCount, -m.heldBytes)
	m.heldBytes += byteCount
	if !m.isCharged || byteCount == 0 {
		return 0
	}
	excessBytes = m.connection.gateway.memory.Adjust(memoryAccount{name: m.account}, byteCount)
	if excessBytes > 0 && byteCount > 0 && !m.isExceeded {
		m.isExceeded = true
		if m.interrupt != nil {
			m.interrupt()
		}
	}
	return excessBytes
}

func (m *CallMeter) getHeldBytes() int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.heldBytes
}

// checkBudget fails if the call has exceeded its budget. Otherwise interrupt, which may be nil, runs when it does.
func (m *CallMeter) checkBudget(interrupt func()) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.interrupt = interrupt
	if m.isExceeded {
		return errOverBudget
	}
	return nil
}

// receiveWithinBudget returns the result of receive(message), unless the call exceeds its budget first.
// Only the handler's return ends a wait in grpc-go, so a receive that may wait gets a goroutine.
func (m *CallMeter) receiveWithinBudget(receive func(any) error, message any) error {
	if m.isComplete.Load() && m.checkBudget(nil) == nil {
		return receive(message)
	}
	outcomes := make(chan error, 2)
	if err := m.checkBudget(func() { outcomes <- errOverBudget }); err != nil {
		return err
	}
	workers.Go(func() { outcomes <- receive(message) })
	return <-outcomes
}

// meterRequests gives each request of handler a CallMeter. net/http reads ahead
// of a handler by a bounded amount for each connection, so it is enough to count the body.
func meterRequests(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		meter := &CallMeter{connection: request.Context().Value(http.LocalAddrContextKey).(trackedAddr).connection}
		request = request.WithContext(context.WithValue(request.Context(), meterKey{}, meter))
		request.Body = meteredBody{request.Body, meter, isCompressed(request.Header)}
		handler.ServeHTTP(response, request)
	})
}

func isCompressed(header http.Header) bool {
	return slices.ContainsFunc([]string{"Content-Encoding", "Connect-Content-Encoding", "Grpc-Encoding"}, func(name string) bool {
		return header.Get(name) != "" && header.Get(name) != "identity"
	})
}

type meteredBody struct {
	io.ReadCloser
	meter        *CallMeter
	isCompressed bool
}

func (b meteredBody) Read(buffer []byte) (int, error) {
	if err := b.meter.checkBudget(nil); err != nil {
		return 0, convertError(err)
	}
	byteCount, err := b.ReadCloser.Read(buffer)
	b.meter.addBytes(int64(byteCount))
	if b.isCompressed {
		// Connect decompresses a whole message before the codec sees it, so its largest possible size is charged first.
		b.meter.addBytes(min(int64(byteCount)*maxGzipRatio, max(0, MaxRequestBytes-b.meter.getHeldBytes())))
		if err := b.meter.checkBudget(nil); err != nil {
			return 0, convertError(err)
		}
	}
	return byteCount, err
}
