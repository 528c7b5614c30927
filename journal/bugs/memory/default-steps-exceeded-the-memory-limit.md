# The shorter default step exceeded the memory limit

**Found by** an independent tester (a model), on the fixes of the command line.

**How it showed.** `ringlog query 'sum by (pod) (rate({app="a"}[1m]))' --since 7d` over 250 pods got 400 from a node of 256 MiB.
`7bdbd10` answered it.

**Cause.** The [fix of the default step](../clients/default-steps-skipped-lines.md) asks for up to 11,000 samples of each series in place of
251.

**Fix.** After that refusal, the command and the web page use 1/250 of the range, and say that lines between the windows are not
counted. Requests for parts of the range would keep every window, but would move the same memory to the client.

**Tests.** `TestDefaultStepIsLongerIfTheResultExceedsTheMemoryLimit`, and the browser test "a chart that is too large for the node
has fewer steps, and says so".

**Cost.** One refused request.
