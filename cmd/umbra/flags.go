package main

import (
	"time"

	"github.com/spf13/pflag"

	"github.com/kobalt-orbital/umbra/internal/base/units"
)

// parsedValue is a flag value with its own syntax.
type parsedValue[Value comparable] struct {
	target   *Value
	typeName string
	parse    func(string) (Value, error)
	format   func(Value) string
}

func (v parsedValue[Value]) Type() string { return v.typeName }

func (v parsedValue[Value]) String() string {
	if *v.target == *new(Value) {
		return ""
	}
	return v.format(*v.target)
}

func (v parsedValue[Value]) Set(text string) (err error) {
	*v.target, err = v.parse(text)
	return err
}

func newWattsValue(target *float64) pflag.Value {
	return parsedValue[float64]{target, "power", units.ParseWatts, units.FormatWatts}
}

func newBytesValue(target *int64) pflag.Value {
	return parsedValue[int64]{target, "size", units.ParseBytes, units.FormatBytes}
}

func newBitRateValue(target *float64) pflag.Value {
	return parsedValue[float64]{target, "rate", units.ParseBitRate, units.FormatBitRate}
}

func newFractionValue(target *float64) pflag.Value {
	return parsedValue[float64]{target, "number", units.ParseFraction, func(value float64) string { return units.FormatNumber(value, 6) }}
}

func newDurationValue(target *time.Duration) pflag.Value {
	return parsedValue[time.Duration]{target, "duration", units.ParseDuration, units.FormatDuration}
}

// newSecondsValue is a duration flag whose target is in seconds.
func newSecondsValue(target *float64) pflag.Value {
	parse := func(text string) (float64, error) {
		duration, err := units.ParseDuration(text)
		return duration.Seconds(), err
	}
	return parsedValue[float64]{target, "duration", parse, func(seconds float64) string { return units.FormatDuration(time.Duration(seconds * 1e9)) }}
}

func newTimeValue(target *time.Time) pflag.Value {
	parse := func(text string) (time.Time, error) { return units.ParseTime(text, time.Now()) }
	return parsedValue[time.Time]{target, "time", parse, func(value time.Time) string { return value.Format(time.RFC3339) }}
}
