package distributor

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/push"
)

func TestPushIsRepeatedOnlyAfterAPause(t *testing.T) {
	for name, test := range map[string]struct {
		format                push.Format
		duration              time.Duration
		repeatError, expected error
	}{
		"pause":              {push.LokiJSON, 35 * time.Second, nil, nil},
		"ordinary timeout":   {push.LokiJSON, pushTimeout, nil, errOverloaded},
		"OTLP":               {push.OTLPJSON, 35 * time.Second, nil, errOverloaded},
		"refused repetition": {push.LokiProtobuf, 35 * time.Second, errBurstLimited, errOverloaded},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			_, actual := repeatAfterPause(t.Context(), test.format, func() (push.Rejection, error) {
				if time.Since(start) > 0 {
					return push.Rejection{}, test.repeatError
				}
				time.Sleep(test.duration)
				return push.Rejection{}, errOverloaded
			})
			if !errors.Is(actual, test.expected) {
				t.Errorf("%s: expected %v, actual %v", name, test.expected, actual)
			}
		})
	}
}
