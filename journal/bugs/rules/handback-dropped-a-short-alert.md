# A handback in an outage dropped a short alert

**Found by** the developers (models), by classifying the alerts that the seeded test of outages delivers only as resolved.

**How it showed.** 300 seeds had 66 such resolutions. For 60, the ideal evaluator did not fire at their start, and 4 repeated the end of an alert that had been sent. Those come from a returning
node that evaluates its old state and then takes in its successor's. It sends the resolution in case the alert was sent, and Alertmanager notifies nobody of an
alert that it gets only as resolved. The other 2 had fired in one evaluation, and were never sent as firing.

**Cause.** The returning node leaves the alerts in its successor's copy to that node. Each delivery of the successor waited for the bucket and was
restarted by the other's copy, until the handback canceled it.

**Fix.** The successor keeps the tenant while it has an alert that it has not sent as firing, for up to 18 s instead of 9 s. Of 600 seeds, 3 had lacked an alert, and now none did.

**Cost.** Two nodes evaluate the tenant for up to 9 s longer.

**Tests.** `TestShortAlertsAroundAHandbackInAnOutageAreSentAsFiring`, which failed without the fix.
