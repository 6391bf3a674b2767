package client

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
)

const (
	// MaxLockedArrays bounds the arrays of one LockTaskArraysRequest.
	MaxLockedArrays = 4096
	// arrayLockRenewalInterval is a fifth of a lock's lifetime.
	arrayLockRenewalInterval = 3 * time.Second
)

// HoldArrayLocks takes the locks of request through lockArrays, a call of LockTaskArrays, and renews them until the result is called.
// That releases them if its argument is true. Otherwise they expire, and meanwhile keep the IDs for a retry with the same lock ID.
func HoldArrayLocks(ctx context.Context, request *umbrav1.LockTaskArraysRequest,
	lockArrays func(context.Context, *umbrav1.LockTaskArraysRequest) (*umbrav1.LockTaskArraysResponse, error),
) (endLocks func(releases bool), _ error) {
	if _, err := lockArrays(ctx, request); err != nil {
		return nil, err
	}
	renewalCtx, stopRenewals := context.WithCancel(ctx)
	var renewals sync.WaitGroup
	renewals.Go(func() {
		for wait.Sleep(renewalCtx, arrayLockRenewalInterval) {
			_, _ = lockArrays(renewalCtx, request) // The submissions meet the same outage, and the next renewal retries.
		}
	})
	return func(releases bool) {
		stopRenewals()
		renewals.Wait()
		if releases {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), arrayLockRenewalInterval)
			defer cancel()
			release := proto.CloneOf(request)
			release.Release = true
			_, _ = lockArrays(ctx, release) // On error, the locks expire.
		}
	}, nil
}
