package inputs

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/driver"
)

// ErrDamaged means that a job may have read wrong content.
var ErrDamaged = errors.New("the cached input has changed on the cell's disk")

const (
	// maxAlwaysReadBytes bounds the total of a task's entries whose content every check reads.
	maxAlwaysReadBytes = 64 << 20
	// Any other entry is read for at most one part in contentCheckCostRatio of the time.
	contentCheckCostRatio = 20
)

// CheckDepth says when [Staging.VerifyEntries] reads an entry beyond maxAlwaysReadBytes whose inodes are unchanged.
// Only that finds damage from below the file system.
type CheckDepth int

const (
	// CheckInodes never reads it.
	CheckInodes CheckDepth = iota
	// CheckContentIfDue reads it as often as contentCheckCostRatio allows.
	CheckContentIfDue
	// CheckContent always reads it.
	CheckContent
)

// verification is a pass that has found an entry intact, or damaged.
type verification struct {
	startedAt     time.Time
	duration      time.Duration
	inodeChecksum xxh3.Uint128
	err           error
}

// VerifyEntries returns ErrDamaged if an input or the image has changed since it was staged.
func (s *Staging) VerifyEntries(ctx context.Context, depth CheckDepth) error {
	startedAt, remainingBytes := time.Now(), int64(maxAlwaysReadBytes)
	for index, e := range s.entries {
		if e == nil {
			continue
		}
		entryDepth := depth
		if e.byteCount <= remainingBytes { // It is constant in a complete entry.
			entryDepth, remainingBytes = CheckContent, remainingBytes-e.byteCount
		}
		if err := e.verifySince(ctx, startedAt, entryDepth); err != nil {
			return fmt.Errorf("input %d: %w", index, err)
		}
	}
	return nil
}

// ReleaseDamagedEntries makes the next Stage replace each input that has changed since an earlier one.
func (s *Staging) ReleaseDamagedEntries(ctx context.Context) error {
	for index, e := range s.entries {
		if e == nil {
			continue
		}
		if err := e.verifyContent(ctx).err; errors.Is(err, ErrDamaged) {
			e.release()
			s.entries[index] = nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

// verifySince checks an entry that the caller uses. It relies on no pass that began before notBefore, except as depth allows.
func (e *entry) verifySince(ctx context.Context, notBefore time.Time, depth CheckDepth) error {
	e.cache.mutex.Lock()
	last := e.lastVerification
	e.cache.mutex.Unlock()
	isDue := depth == CheckContent || depth == CheckContentIfDue && notBefore.Sub(last.startedAt) >= contentCheckCostRatio*last.duration
	if !isDue {
		if actual, err := computeInodeChecksum(ctx, e.directory); err == nil && actual == last.inodeChecksum {
			return last.err
		}
	}
	for last.err == nil && last.startedAt.Before(notBefore) {
		last = e.verifyContent(ctx)
	}
	return last.err
}

// verifyContent compares a complete entry, which the caller uses, with its checksum. Concurrent calls share one pass.
// An entry that fails gives up its key, so that the next job fetches the input again.
func (e *entry) verifyContent(ctx context.Context) verification {
	c := e.cache
	results := c.verifications.DoChan(e.directory, func() (any, error) {
		actual, pass := readTree(context.WithoutCancel(ctx), e.directory)
		if driver.IsExhaustion(pass.err) && !errors.Is(pass.err, unix.EIO) {
			return pass, nil
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if pass.err != nil || actual != e.checksum {
			pass.err = errors.Join(ErrDamaged, pass.err)
			maps.DeleteFunc(c.entries, func(_ string, other *entry) bool { return other == e })
			c.entries[e.directory] = e
		}
		if e.lastVerification.err == nil { // A job may have read the damage, even if the content is intact again.
			e.lastVerification = pass
		}
		return e.lastVerification, nil
	})
	select {
	case result := <-results:
		return result.Val.(verification)
	case <-ctx.Done():
		return verification{err: context.Cause(ctx)}
	}
}
