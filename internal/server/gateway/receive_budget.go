package gateway

import (
	"context"
	"io"
	"net/http"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/base/workers"
)

// ReceiveBudgetBytes is what the calls that share a ReceiveBudget may hold together.
const ReceiveBudgetBytes = 8 * MaxRequestBytes

var errOverBudget = status.Errorf(codes.ResourceExhausted,
	"the caller's requests in progress on this server exceed %d MiB; the call is safe to retry", ReceiveBudgetBytes>>20)

// ReceiveBudget bounds the request bytes of a set of calls, from their arrival
// until the call ends or asks for its next message. A call whose bytes exceed the
// budget fails, which lets the others complete. The zero value is valid.
type ReceiveBudget struct{ heldBytes atomic.Int64 }

// CallMeter counts the request bytes that one call holds. A nil meter counts nothing.
type CallMeter struct {
	connection *trackedConn
	// account is set before the handler runs.
	account string
	// isComplete is set once the client's last frame has arrived.
	isComplete atomic.Bool

	mutex      sync.Mutex
	heldBytes  int64
	budget     *ReceiveBudget
	isExceeded bool
	// interrupt, if set, ends the wait for a message.
	interrupt func()
}

type meterKey struct{}

func getCallMeter(ctx context.Context) *CallMeter {
	m, _ := ctx.Value(meterKey{}).(*CallMeter)
	return m
}

// ChargeCall counts the call of ctx against b, until EndCall is called on the result.
func (b *ReceiveBudget) ChargeCall(ctx context.Context) *CallMeter {
	m := getCallMeter(ctx)
	if m != nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.budget = b
		m.chargeBudget(m.heldBytes)
	}
	return m
}

// EndCall frees the call's share of its budget.
func (m *CallMeter) EndCall() {
	if m != nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.chargeBudget(-m.heldBytes)
		m.budget = nil
	}
}

// addBytes counts bytes that have arrived or, with a negative byteCount, been freed. It returns the budget's total.
func (m *CallMeter) addBytes(byteCount int64) (totalBytes int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	byteCount = max(byteCount, -m.heldBytes)
	m.heldBytes += byteCount
	return m.chargeBudget(byteCount)
}

// chargeBudget requires the mutex.
func (m *CallMeter) chargeBudget(byteCount int64) (totalBytes int64) {
	if m.budget != nil {
		totalBytes = m.budget.heldBytes.Add(byteCount)
	}
	if totalBytes > ReceiveBudgetBytes && byteCount > 0 && !m.isExceeded {
		if m.isExceeded = true; m.interrupt != nil {
			m.interrupt()
		}
	}
	return totalBytes
}

// checkBudget fails if the call has exceeded its budget. Otherwise interrupt, which may be nil, runs when it does.
func (m *CallMeter) checkBudget(interrupt func()) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.interrupt = interrupt; m.isExceeded {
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
		request.Body = meteredBody{request.Body, meter}
		handler.ServeHTTP(response, request)
	})
}

type meteredBody struct {
	io.ReadCloser
	meter *CallMeter
}

func (b meteredBody) Read(buffer []byte) (int, error) {
	if err := b.meter.checkBudget(nil); err != nil {
		return 0, convertError(err)
	}
	byteCount, err := b.ReadCloser.Read(buffer)
	b.meter.addBytes(int64(byteCount))
	return byteCount, err
}
