# No alert for switches to new hosts

**Found by.** An independent check of the operator's tools, run by a model, suspected it. `promtool` confirmed it, on written series.

**How it showed.** Six switches in five minutes did not fire `OarlockKeepsSwitching`.

**Cause.** The new session's host counts a switch. If that comes before the host's first scrape with that name, the series begins above zero, and never increases.

**Fix.** The rule counts the whole of a series that is under 30 minutes old, on a host that was scraped before then. Without that last condition, a new Prometheus would take old counts for recent ones.

**Test.** `test_each_alert_fires_for_its_trouble`, which needs `promtool`.
