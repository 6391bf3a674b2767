// Package units parses and formats quantities as people type and read them.
package units

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
)

const numberPattern = `((?:\d+\.?\d*|\.\d+)(?:[eE][+-]?\d+)?)`

var (
	quantityPattern     = regexp.MustCompile(`^` + numberPattern + `\s*([\pL/%]*)$`)
	durationTermPattern = regexp.MustCompile(`^` + numberPattern + `\s*(\pL+)\s*`)

	// Units are looked up as typed and then in lower case. Those whose meaning
	// depends on letter case (mW and MW) have no entry in lower case.
	wattUnits   = map[string]float64{"": 1, "w": 1, "watt": 1, "watts": 1, "kw": 1e3, "mW": 1e-3, "MW": 1e6}
	energyUnits = map[string]float64{"": 1, "wh": 1, "kwh": 1e3, "MWh": 1e6}
	byteUnits   = map[string]float64{
		"": 1, "b": 1, "bytes": 1, "k": 1e3, "kb": 1e3, "m": 1e6, "mb": 1e6, "g": 1e9, "gb": 1e9, "t": 1e12, "tb": 1e12,
		"ki": 1 << 10, "kib": 1 << 10, "mi": 1 << 20, "mib": 1 << 20, "gi": 1 << 30, "gib": 1 << 30, "ti": 1 << 40, "tib": 1 << 40,
	}
	// The lower case of a rate in bytes is one in bits, so ParseBitRate reads the B itself.
	bitRateUnits  = map[string]float64{"": 1, "bps": 1, "kbps": 1e3, "mbps": 1e6, "gbps": 1e9, "b/s": 1, "kb/s": 1e3, "Mb/s": 1e6, "Gb/s": 1e9}
	fractionUnits = map[string]float64{"": 1, "%": 0.01}
	secondUnits   = map[string]float64{
		"ns": 1e-9, "us": 1e-6, "µs": 1e-6, "ms": 1e-3, "s": 1, "sec": 1, "secs": 1, "second": 1, "seconds": 1,
		"m": 60, "min": 60, "mins": 60, "minute": 60, "minutes": 60, "h": 3600, "hr": 3600, "hrs": 3600, "hour": 3600, "hours": 3600,
		"d": 86400, "day": 86400, "days": 86400,
	}
)

// maxQuantity is below 2^53, so every whole quantity is exact.
const maxQuantity = 1e15

func parseQuantity(text string, units map[string]float64, example string) (float64, error) {
	if match := quantityPattern.FindStringSubmatch(strings.TrimSpace(text)); match != nil {
		if value, ok := scaleNumber(match[1], match[2], units); ok {
			return value, nil
		}
	}
	return 0, newSyntaxError(text, example)
}

func scaleNumber(number, unit string, units map[string]float64) (float64, bool) {
	scale, ok := units[unit]
	if !ok {
		scale, ok = units[strings.ToLower(unit)]
	}
	value, err := strconv.ParseFloat(number, 64)
	return value * scale, ok && err == nil && value*scale <= maxQuantity
}

func newSyntaxError(text, example string) error {
	if strings.Contains(text, ",") {
		return fmt.Errorf("%q is ambiguous: write a decimal point and no thousands separator, as in %s", text, example)
	}
	return fmt.Errorf("%q is not %s", text, example)
}

// ParseWatts parses a power. A number without a unit is in watts.
func ParseWatts(text string) (float64, error) {
	return parseQuantity(text, wattUnits, "a power such as 120W or 1.5kW")
}

// ParseWattHours parses an energy. A number without a unit is in watt-hours.
func ParseWattHours(text string) (float64, error) {
	return parseQuantity(text, energyUnits, "an energy such as 500Wh or 20kWh")
}

// ParseBytes parses a size. GB is 10^9 bytes and GiB is 2^30.
func ParseBytes(text string) (int64, error) {
	value, err := parseQuantity(text, byteUnits, "a size such as 20GB or 512MiB")
	return int64(math.Round(value)), err
}

// ParseBitRate parses a rate into bits per second. A capital B is a byte, except in a unit without lower case such as MBPS, which is ambiguous.
func ParseBitRate(text string) (float64, error) {
	const example = "a rate such as 100Mb/s or 10Gb/s"
	rate, err := parseQuantity(strings.Replace(text, "B", "b", 1), bitRateUnits, example)
	switch {
	case err != nil || strings.Contains(text, "BPS") || strings.Contains(text, "B/S"):
		return 0, newSyntaxError(text, example)
	case strings.Contains(text, "B"):
		return 8 * rate, nil
	}
	return rate, nil
}

// ParseFraction parses a plain number or a percentage.
func ParseFraction(text string) (float64, error) {
	return parseQuantity(text, fractionUnits, "a number such as 0.65 or 65%")
}

// ParseDuration parses one or more numbers, each with a unit of time. Only 0 needs no unit.
func ParseDuration(text string) (time.Duration, error) {
	const example, maxSeconds = "a duration with a unit, such as 45s, 90m, 1h30m or 2d", 100 * 365 * 86400
	rest, seconds := strings.TrimSpace(text), 0.0
	if rest == "0" {
		return 0, nil
	}
	for {
		match := durationTermPattern.FindStringSubmatch(rest)
		if match == nil {
			return 0, newSyntaxError(text, example)
		}
		term, ok := scaleNumber(match[1], match[2], secondUnits)
		seconds += term
		if !ok || seconds > maxSeconds {
			return 0, newSyntaxError(text, example)
		}
		rest = rest[len(match[0]):]
		if rest == "" {
			return time.Duration(math.Round(seconds * 1e9)), nil
		}
	}
}

var timePattern = regexp.MustCompile(`^(\d{4})[-/](\d\d)[-/](\d\d)[T ]+(\d\d?:\d\d)(:\d\d(?:\.\d+)?)? *(Z|UTC|GMT|[+-]\d\d(?::?\d\d)?)?$`)

// ParseTime parses a duration from now, or a date and time with a zone. A time
// without a zone is refused: the client's zone need not be its author's.
func ParseTime(text string, now time.Time) (time.Time, error) {
	trimmed := strings.ToUpper(strings.TrimSpace(text))
	if duration, err := ParseDuration(strings.TrimPrefix(strings.TrimPrefix(strings.ToLower(trimmed), "in "), "+")); err == nil {
		return now.Add(duration), nil
	}
	match := timePattern.FindStringSubmatch(trimmed)
	if match == nil {
		return time.Time{}, fmt.Errorf("%q is not a duration from now such as 6h, or a time such as 2027-01-07T18:00:00Z", text)
	}
	seconds, zone := match[5], strings.ReplaceAll(match[6], ":", "")
	if seconds == "" {
		seconds = ":00"
	}
	switch {
	case zone == "":
		return time.Time{}, fmt.Errorf("%q has no time zone: append Z for UTC, or an offset such as +01:00", text)
	case zone == "UTC" || zone == "GMT":
		zone = "Z"
	case len(zone) == len("+01"):
		zone += "00"
	}
	parsed, err := time.Parse("2006-01-02 15:04:05Z0700", fmt.Sprintf("%s-%s-%s %s%s%s", match[1], match[2], match[3], match[4], seconds, zone))
	if err != nil {
		return time.Time{}, fmt.Errorf("%q is not a valid date and time", text)
	}
	return parsed, nil
}

// FormatNumber returns value with at most decimalCount decimals and no trailing zeros.
func FormatNumber(value float64, decimalCount int) string {
	scale := math.Pow10(decimalCount)
	return strconv.FormatFloat(math.Round(value*scale)/scale, 'f', -1, 64)
}

// formatScaled uses the largest decimal prefix that leaves at least threshold.
func formatScaled(value, threshold float64, unit string) string {
	prefixes := []string{"", "k", "M", "G", "T", "P"}
	for len(prefixes) > 1 && math.Abs(value) >= 1000*threshold {
		value, prefixes = value/1000, prefixes[1:]
	}
	if math.Abs(value) < 1 {
		return FormatNumber(value, 3) + prefixes[0] + unit
	}
	return FormatNumber(value, 1) + prefixes[0] + unit
}

// FormatWatts returns a power such as "1300W" or "12.5kW".
func FormatWatts(watts float64) string { return formatScaled(watts, 10, "W") }

// FormatWattHours returns an energy such as "20Wh".
func FormatWattHours(wattHours float64) string { return formatScaled(wattHours, 10, "Wh") }

// FormatBytes returns a size such as "1.2GB".
func FormatBytes(byteCount int64) string { return formatScaled(float64(byteCount), 1, "B") }

// FormatBitRate returns a rate such as "100Mb/s".
func FormatBitRate(bitsPerSecond float64) string { return formatScaled(bitsPerSecond, 1, "b/s") }

// FormatDuration returns a duration such as "2.5s" or "1h30m".
func FormatDuration(duration time.Duration) string {
	if duration.Abs() < 10*time.Second {
		return FormatNumber(duration.Seconds(), 2) + "s"
	}
	text := duration.Round(time.Second).String()
	return strings.NewReplacer("h0m0s", "h", "m0s", "m").Replace(text)
}
