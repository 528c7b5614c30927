package main

import (
	"errors"
	"time"

	prometheus "github.com/prometheus/common/model"
)

// durationFlag is a duration in the form of Go, such as 1.5s, or of Prometheus, such as 7d.
type durationFlag time.Duration

func (f *durationFlag) Set(text string) error {
	if duration, err := time.ParseDuration(text); err == nil {
		*f = durationFlag(duration)
		return nil
	}
	duration, err := prometheus.ParseDuration(text)
	if err != nil {
		return errors.New("expected a duration such as 90s, 15m, 1h30m or 7d")
	}
	*f = durationFlag(duration)
	return nil
}

// String returns "" for 0, which the help then does not show as a default.
func (f *durationFlag) String() string {
	if *f == 0 {
		return ""
	}
	return time.Duration(*f).String()
}

func (*durationFlag) Type() string { return "duration" }
