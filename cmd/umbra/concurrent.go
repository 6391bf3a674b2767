package main

import (
	"errors"
	"fmt"
	"slices"
	"sync"
)

const (
	maxConcurrentCalls = 64
	maxReportedErrors  = 10
)

// callConcurrently calls fetch concurrently for each index below count. It returns the
// results of the calls that succeeded, in order, and the first errors of the others.
func callConcurrently[Result any](count int, fetch func(index int) (*Result, error)) ([]*Result, error) {
	results, errs := make([]*Result, count), make([]error, count)
	var group sync.WaitGroup
	for worker := range min(count, maxConcurrentCalls) {
		group.Go(func() {
			for i := worker; i < count; i += maxConcurrentCalls {
				results[i], errs[i] = fetch(i)
			}
		})
	}
	group.Wait()
	errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil })
	if len(errs) > maxReportedErrors {
		errs = append(errs[:maxReportedErrors], fmt.Errorf("and %s", formatCount(len(errs)-maxReportedErrors, "more error")))
	}
	return slices.DeleteFunc(results, func(result *Result) bool { return result == nil }), errors.Join(errs...)
}
