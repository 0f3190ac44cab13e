package cli

import (
	"errors"
	"math"
	"strconv"
	"strings"
	"time"
)

const day = 24 * time.Hour

var errDurationSyntax = errors.New("expected a duration such as 90m, 12h, 30d or 1d12h")

// longDuration is a flag for a duration that may start with whole days.
type longDuration time.Duration

func (flag *longDuration) String() string {
	if *flag == 0 {
		return ""
	}
	return time.Duration(*flag).String()
}

func (*longDuration) Type() string { return "duration" }

func (flag *longDuration) Set(text string) error {
	var days uint64
	var rest time.Duration
	var dayErr, restErr error
	dayText, restText, hasDays := strings.Cut(text, "d")
	if hasDays {
		days, dayErr = strconv.ParseUint(dayText, 10, 16)
	} else {
		restText = text
	}
	if restText != "" || !hasDays {
		rest, restErr = time.ParseDuration(restText)
	}
	if dayErr != nil || restErr != nil || hasDays && (rest < 0 || rest > math.MaxInt64-time.Duration(days)*day) {
		return errDurationSyntax
	}
	*flag = longDuration(time.Duration(days)*day + rest)
	return nil
}

// parsePastTime takes a duration before now, a date in UTC, or a time in the format of RFC 3339.
func parsePastTime(parameter, text string, now time.Time) (time.Time, error) {
	var age longDuration
	if age.Set(text) == nil && age >= 0 {
		return now.Add(-time.Duration(age)), nil
	}
	for _, layout := range []string{time.DateOnly, time.RFC3339} {
		if parsed, err := time.Parse(layout, text); err == nil {
			return parsed, nil
		}
	}
	return time.Time{}, newUsageError("%s is %q, expected a duration such as 30d, a date such as 2027-01-31, or a time such as 2027-01-31T08:00:00Z", parameter, text)
}
