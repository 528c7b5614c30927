# An overload at a quarter of the production size

**Question.** The collapse of [7bdf6f3e](full-size-7bdf6f3e.md) needed links that clients, replicas and the bucket share, most pushes forwarded, and
hosts that withhold CPU time. One machine has none of these. Do the early refusals, the settings lease and the query gate keep the goodput there,
and what is the next bottleneck with rounds and with slices?
