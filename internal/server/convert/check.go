// Package convert validates API messages, and translates between them and the
// ledger's records. The API counts in watts and timestamps, and the ledger in
// integer milliwatts and milliseconds. Every error is a gRPC status with the
// code InvalidArgument that names the field.
package convert

import (
	"fmt"
	"math"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
)

const (
	// MaxIdentifierBytes bounds a tenant's name and a request ID.
	MaxIdentifierBytes = 256
	// MaxCellWatts bounds the limits of a cell.
	MaxCellWatts = 100_000
	// MaxDuration bounds the durations of a task. With MaxCellWatts it keeps
	// work, in microjoules, under a third of the range of int64.
	MaxDuration = 365 * 24 * time.Hour

	microjoulesPerWattHour = 3.6e9
)

// Checker converts fields, and keeps the first error so that its caller checks once.
// The zero value is valid.
type Checker struct{ err error }

// Err returns the first error.
func (c *Checker) Err() error { return c.err }

// Fail records that field is invalid. The formatted text completes the sentence that field begins.
func (c *Checker) Fail(field, format string, arguments ...any) {
	if c.err == nil {
		c.err = status.Error(codes.InvalidArgument, field+" "+fmt.Sprintf(format, arguments...))
	}
}

// CheckIdentifier checks a required, opaque identifier.
func (c *Checker) CheckIdentifier(field, value string) {
	if value == "" {
		c.Fail(field, "is required")
	}
	c.CheckLength(field, value, MaxIdentifierBytes)
}

// CheckLength checks that value has at most maxBytes.
func (c *Checker) CheckLength(field, value string, maxBytes int) {
	if len(value) > maxBytes {
		c.Fail(field, "has %d bytes, and the limit is %d", len(value), maxBytes)
	}
}

// CheckCount checks that a list has at most maxCount entries.
func (c *Checker) CheckCount(field string, count, maxCount int) {
	if count > maxCount {
		c.Fail(field, "has %d entries, and the limit is %d", count, maxCount)
	}
}

// CheckName checks the name of a server, platform or cell.
func (c *Checker) CheckName(field, name string) {
	if err := pki.ValidateName(name); err != nil {
		c.Fail(field, "%v", err)
	}
}

// CheckRange returns value, which must be between 0 and maxValue.
func (c *Checker) CheckRange(field string, value, maxValue int64) int64 {
	if value < 0 || value > maxValue {
		c.Fail(field, "is %d, expected 0 to %d", value, maxValue)
		return 0
	}
	return value
}

// ConvertWatts returns watts, which must be between 0 and maxWatts, in milliwatts.
func (c *Checker) ConvertWatts(field string, watts, maxWatts float64) int64 {
	return c.scaleQuantity(field, watts, maxWatts, 1000)
}

// scaleQuantity returns value times scale. A positive value never rounds to 0, which often selects a default.
func (c *Checker) scaleQuantity(field string, value, maxValue, scale float64) int64 {
	// The negation also catches NaN.
	if !(value >= 0 && value <= maxValue) {
		c.Fail(field, "is %g, expected 0 to %g", value, maxValue)
		return 0
	}
	if value == 0 {
		return 0
	}
	return max(1, int64(math.Round(value*scale)))
}

// ConvertDuration returns duration, which must be between 0 and maxDuration, in
// milliseconds, rounded up. A nil duration is 0.
func (c *Checker) ConvertDuration(field string, duration *durationpb.Duration, maxDuration time.Duration) int64 {
	if duration == nil {
		return 0
	}
	// AsDuration saturates, so it cannot wrap around.
	value := duration.AsDuration()
	if !duration.IsValid() || value < 0 || value > maxDuration {
		c.Fail(field, "is %s, expected 0s to %s", value, maxDuration)
		return 0
	}
	return (value + time.Millisecond - 1).Milliseconds()
}

// ConvertTimestamp returns timestamp in Unix milliseconds. A nil timestamp is 0.
func (c *Checker) ConvertTimestamp(field string, timestamp *timestamppb.Timestamp) int64 {
	if timestamp == nil {
		return 0
	}
	if !timestamp.IsValid() {
		c.Fail(field, "is not a time in the years 1 to 9999")
		return 0
	}
	return timestamp.Seconds*1000 + int64(timestamp.Nanos)/1e6
}

func (c *Checker) requireField(field string, isPresent bool) {
	if !isPresent {
		c.Fail(field, "is required")
	}
}

// checkNoNUL checks text that reaches a system call.
func (c *Checker) checkNoNUL(field, text string) {
	if strings.ContainsRune(text, 0) {
		c.Fail(field, "contains a NUL character")
	}
}

func toWatts(milliwatts int64) float64 { return float64(milliwatts) / 1000 }

// maxTime is the last Unix millisecond of the year 9999, after which a Timestamp has no JSON form.
const maxTime = 253_402_300_799_999

// ToTimestamp converts Unix milliseconds. 0 is nil, and a time after maxTime is maxTime.
func ToTimestamp(unixMilliseconds int64) *timestamppb.Timestamp {
	if unixMilliseconds == 0 {
		return nil
	}
	return timestamppb.New(time.UnixMilli(min(unixMilliseconds, maxTime)))
}

func toDuration(milliseconds int64) *durationpb.Duration {
	if milliseconds == 0 {
		return nil
	}
	return &durationpb.Duration{Seconds: milliseconds / 1000, Nanos: int32(milliseconds%1000) * 1e6}
}

// prefixField extends the field that a Checker's error names.
func prefixField(prefix string, err error) error {
	return status.Error(codes.InvalidArgument, prefix+status.Convert(err).Message())
}
