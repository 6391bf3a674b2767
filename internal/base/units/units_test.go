package units

import (
	"strings"
	"testing"
	"time"
)

func checkParser[Value comparable](t *testing.T, parse func(string) (Value, error), valid map[string]Value, invalid ...string) {
	t.Helper()
	for text, expected := range valid {
		if actual, err := parse(text); err != nil || actual != expected {
			t.Errorf("parse(%q) = %v, %v, expected %v", text, actual, err, expected)
		}
	}
	for _, text := range invalid {
		if actual, err := parse(text); err == nil {
			t.Errorf("parse(%q) = %v, expected an error", text, actual)
		}
	}
}

func TestParseQuantities(t *testing.T) {
	checkParser(t, ParseWatts, map[string]float64{"120": 120, " 120 w ": 120, "1.5kW": 1500, "2KW": 2000, "500mW": 0.5, "1MW": 1e6, "1e3": 1000},
		"", "-5W", "1mw", "12V", "NaN", "1e400", "1,5kW", "1 000")
	checkParser(t, ParseBytes, map[string]int64{"20GB": 20e9, "20 gb": 20e9, "512Mi": 512 << 20, "1.5KiB": 1536, "7": 7}, "GB", "1e30", "20Gbit")
	checkParser(t, ParseBitRate, map[string]float64{"10Gb/s": 10e9, "100Mbps": 100e6, "1MB/s": 8e6}, "10gb/s")
	checkParser(t, ParseFraction, map[string]float64{"0.5": 0.5, "50%": 0.5}, "half")
	checkParser(t, ParseDuration, map[string]time.Duration{
		"90m": 90 * time.Minute, "1h 30min": 90 * time.Minute, "1.5 Hours": 90 * time.Minute, "2d": 48 * time.Hour, "0": 0, "0.25s": 250 * time.Millisecond,
	}, "", "90", "-1s", "1h30", "1:30", "999999d")
}

func TestParseTime(t *testing.T) {
	now := time.Date(2027, time.January, 7, 12, 0, 0, 0, time.UTC)
	parse := func(text string) (int64, error) {
		parsed, err := ParseTime(text, now)
		return int64(parsed.Sub(now) / time.Hour), err
	}
	checkParser(t, parse, map[string]int64{
		"6h": 6, "+6h": 6, "in 6 hours": 6, "2027-01-07T18:00:00Z": 6, "2027-01-07 18:00 UTC": 6, "2027-01-07t19:00:00.000+01:00": 6, "2027/01/07 9:00-09": 6,
	}, "2027-01-07", "01/02/2027 18:00Z", "2027-02-30T00:00Z", "tomorrow")
	if _, err := ParseTime("2027-01-07 18:00", now); err == nil || !strings.Contains(err.Error(), "no time zone") {
		t.Errorf("error = %v, expected one about the time zone", err)
	}
}

func TestFormatQuantities(t *testing.T) {
	for _, test := range [][2]string{
		{FormatWatts(1300), "1300W"}, {FormatWatts(12_500), "12.5kW"}, {FormatWattHours(0.0333), "0.033Wh"}, {FormatBytes(1_200_000_000), "1.2GB"},
		{FormatDuration(90 * time.Minute), "1h30m"}, {FormatDuration(10 * time.Hour), "10h"}, {FormatDuration(2500 * time.Millisecond), "2.5s"},
		{FormatDuration(time.Hour + 5*time.Second), "1h0m5s"},
	} {
		if test[0] != test[1] {
			t.Errorf("formatted %q, expected %q", test[0], test[1])
		}
	}
}

func TestRateInBytesIsNotReadAsBits(t *testing.T) {
	checkParser(t, ParseBitRate, map[string]float64{"100MBps": 800e6, "1GBps": 8e9, "1KB/s": 8e3, "1kB/s": 8e3, "1B/s": 8, "2GB/s": 16e9, "1Kb/s": 1e3, "1Kbps": 1e3}, "1MBPS", "1KB/S", "1mB/s", "1B")
}
