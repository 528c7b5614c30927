package ruler

import (
	"errors"
	"net/url"
	"testing"
	"time"

	"ringlog/internal/knownbug"
)

// The successor has yet to evaluate the alert, so its copy shows it neither as sent nor as unsent. Its replay then follows the resolution.
func TestReturningEvaluatorResolvesNoAlertThatNoNodeHasSent(t *testing.T) {
	runner, now := newTestEvaluator(t).newRunner(), time.Now()
	item := resolution{notification: notification{StartsAt: now.Add(-time.Second), EndsAt: now}, expiresAt: now.Add(time.Hour)}
	runner.state.time, runner.state.predecessorTime, runner.state.resolutions = now, now, map[string]resolution{"labels": item}
	runner.adoptResolutions(&groupCopy{SentTime: now.Add(-time.Minute)})
	sender := alertSender{groupRunner: runner, baseURL: &url.URL{Host: "first.invalid"}, isCopyCurrent: true}
	notifications, _, isReplay := sender.listNotifications(&runner.state)
	knownbug.Expect(t, "A handback can lose the notification of a short alert", "is its resolution", func() error {
		if len(notifications) > 0 && !isReplay {
			return errors.New("the first notification of the alert is its resolution")
		}
		return nil
	})
}
