package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"time"

	"ringlog/internal/clock"
	"ringlog/internal/query/control"
	"ringlog/internal/query/plan"
	"ringlog/internal/sched"
	"ringlog/internal/status"
)

// maxFormBytes limits the body of a read request.
const maxFormBytes = 1 << 20

// parameters reads the parameters of a request. It keeps the first error in err, which the caller checks once after
// reading all values. An empty value means that the parameter is absent.
type parameters struct {
	values url.Values
	// now is the time of the request, in Unix nanoseconds.
	now int64
	// isTimeFixed means that now is the time of an earlier page, which the clock must not replace.
	isTimeFixed bool
	err         error

	ctx          context.Context
	queryTimeout time.Duration
	scheduler    *sched.Scheduler
	clock        clock.Source
}

// parseParameters reads the URL query and a form-encoded body.
func (s *server) parseParameters(writer http.ResponseWriter, request *http.Request) *parameters {
	request.Body = http.MaxBytesReader(writer, request.Body, maxFormBytes)
	err := request.ParseForm()
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		err = status.Errorf(status.TooLarge, "the form body exceeds the limit of %d bytes", maxFormBytes)
	} else if errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, os.ErrDeadlineExceeded) {
		err = status.Errorf(status.Unavailable, "the form body is incomplete: %w", err)
	} else if err != nil {
		err = status.Errorf(status.InvalidArgument, "invalid parameter encoding: %w", err)
	}
	return &parameters{
		values: request.Form, now: s.Clock.Now().UnixNano(), err: err,
		ctx: request.Context(), queryTimeout: s.QueryTimeout, scheduler: s.Scheduler, clock: s.Clock,
	}
}

// runInSlot calls compile, which parses a query, in a CPU slot of the tenant, unless there is an earlier error.
func (p *parameters) runInSlot(compile func() error) {
	if p.err == nil {
		ctx, cancel := plan.WithQueryDeadline(p.ctx, cmp.Or(p.queryTimeout, plan.DefaultTimeout))
		defer cancel()
		p.err = p.scheduler.Run(ctx, getSlotRequest(ctx), func(func() error) error { return compile() })
	}
}

// fail records an InvalidArgument error, unless there is an earlier one.
func (p *parameters) fail(format string, arguments ...any) {
	if p.err == nil {
		p.err = status.Errorf(status.InvalidArgument, format, arguments...)
	}
}

// getParameter parses the parameter name, or returns defaultValue if it is absent or invalid.
func getParameter[Value any](p *parameters, name string, defaultValue Value, parse func(string) (Value, error)) Value {
	text := p.values.Get(name)
	if text == "" {
		return defaultValue
	}
	value, err := parse(text)
	if err != nil {
		p.fail("invalid parameter %s=%.100q: %w", name, text, err)
		return defaultValue
	}
	return value
}

func (p *parameters) getInteger(name string, defaultValue, minimum int) int {
	return getParameter(p, name, defaultValue, func(text string) (int, error) {
		value, err := strconv.Atoi(text)
		if err != nil || value < minimum {
			return 0, fmt.Errorf("it must be an integer of at least %d", minimum)
		}
		return value, nil
	})
}

// getTime returns Unix nanoseconds.
func (p *parameters) getTime(name string, defaultValue int64) int64 {
	return getParameter(p, name, defaultValue, parseTime)
}

// getEndTime is getTime for a parameter that defaults to the current time. A time that is too early would omit the newest
// lines, so the default fails while the time is disputed.
func (p *parameters) getEndTime(name string) int64 {
	if p.values.Get(name) == "" && p.err == nil && !p.isTimeFixed {
		if now, err := p.clock.GetUndisputedTime(p.ctx); err != nil {
			p.err = fmt.Errorf("%w; pass the parameter %s", err, name)
		} else {
			p.now = now.UnixNano()
		}
	}
	return p.getTime(name, p.now)
}

func (p *parameters) getDuration(name string, defaultValue time.Duration) time.Duration {
	return getParameter(p, name, defaultValue, parseDuration)
}

// getRange returns start and end, in Unix nanoseconds, from the parameters start, end and since.
func (p *parameters) getRange(defaultSince time.Duration) (start, end int64) {
	end = p.getEndTime("end")
	start = p.getTime("start", p.getTimeBefore(min(end, p.now), defaultSince))
	if end < start {
		p.fail("end (%s) must not be before start (%s)", formatTime(end), formatTime(start))
	}
	p.err = cmp.Or(p.err, control.CheckRange(p.ctx, start, end))
	return start, end
}

// getTimeBefore returns the time that precedes end by the parameter since. The default is at most the tenant's max_query_length.
func (p *parameters) getTimeBefore(end int64, defaultSince time.Duration) int64 {
	defaultSince = min(defaultSince, cmp.Or(control.GetLimits(p.ctx).MaxLength, defaultSince))
	return convertToNanoseconds(time.Unix(0, end).Add(-p.getDuration("since", defaultSince)))
}

// splitHeaderValues returns the comma-separated elements of all values of the header name, without white space.
func splitHeaderValues(header http.Header, name string) []string {
	var elements []string
	for _, value := range header.Values(name) {
		for element := range strings.SplitSeq(value, ",") {
			elements = append(elements, strings.TrimSpace(element))
		}
	}
	return elements
}
