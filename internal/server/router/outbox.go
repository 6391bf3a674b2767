package router

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/base/wait"
)

// messageBytes is the size at which a stream message takes no more items.
const messageBytes = 1 << 20

// outbox batches the items that many goroutines send on one stream. It adds no
// delay: a message holds what arrived while the previous one was being sent.
type outbox[M proto.Message] struct {
	mutex sync.Mutex
	items []M
	ready wait.Signal
}

func newOutbox[M proto.Message]() *outbox[M] { return &outbox[M]{ready: wait.NewSignal()} }

func (o *outbox[M]) add(item M) {
	o.mutex.Lock()
	o.items = append(o.items, item)
	o.mutex.Unlock()
	o.ready.Notify()
}

// run sends the items until ctx ends or send fails, and an empty batch on each heartbeat.
func (o *outbox[M]) run(ctx context.Context, heartbeats <-chan time.Time, send func([]M) error) error {
	for {
		select {
		case <-o.ready:
		case <-heartbeats:
			if err := send(nil); err != nil {
				return err
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		o.mutex.Lock()
		items := o.items
		o.items = nil
		o.mutex.Unlock()
		for len(items) > 0 {
			count := 0
			for byteCount := 0; count < len(items) && byteCount < messageBytes; count++ {
				byteCount += proto.Size(items[count])
			}
			if err := send(items[:count]); err != nil {
				return err
			}
			items = items[count:]
		}
	}
}
