# The export of a stream at the label limit could not be imported

**Found by** an independent tester (a model), from public reports. A stream with 128 labels was stored with `service_name` as the 129th, and its import got 400.

**Cause.** The limits counted `service_name` if the client sent it, but not if the server added it.

**Fix.** Neither the count nor the bytes include `service_name`. No stored stream is larger than before, apart from the value of that label.

**Test.** `TestStreamAtTheLabelLimitsIsAcceptedWithItsServiceName`.
