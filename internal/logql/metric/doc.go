// Package metric evaluates metric queries. Each range aggregation of a query is a leaf, which workers compute as
// mergeable partials. The operators above the leaves run on one node, on the merged partials.
//
// # Partial aggregate
//
// A query worker returns one partial aggregate for each range function of a metric query. It is never stored.
//
//	partial = version (4), statistic, start, end, step, list of series     in nanoseconds; step is 0 for an instant query
//	series  = labels, list of panes                                        panes ascend by index; series have no order
//	pane    = index, sample count, value, the other fields of the statistic
//	sum     = terms, large terms, small terms                              three lists of floats; squares is the same
//	order   = arrival, origin, position, occurrence
//
// An integer is the uvarint of its 64 bits. A list or a byte string follows its length. A float in a list has 8
// little-endian bytes, and value is the integer that has those bytes in big-endian order. labels is a byte string that
// holds the names and values in name order, as byte strings. The exact total of the terms is the sum of the samples, or
// of their squares. Samples above 2^300 in magnitude are first divided by 2^600, and those below 2^-300 multiplied by
// it.
//
//	statistic  Function                      Fields besides the count
//	0          count
//	1, 2, 3    bytes, minimum, maximum       value
//	4, 5       sum, average                  sum
//	6, 7       variance, standard deviation  sum, squares
//	8, 9       first, last                   value, stream key, timestamp, order
//	10         quantile                      a list of floats
//	12         counter rate                  a list of floats, a timestamp for each, stream keys, then a key offset and an order for each
//
// The stream keys of statistic 12 are a byte string that holds each key as a byte string.
//
// # Panes
//
// Panes cut time at the start and the end of every step's window. With n steps, let step be the range if n is 1, and
// write range = q·step + r. For a sample, let u be its distance in nanoseconds from the first timestamp of the first
// window, k = ⌊u / step⌋ and m = u mod step.
//
// If q > n, the time that all windows share is collapsed: k becomes k − q + n + 1 if k ≥ q, and min(k, n) otherwise.
// Then q becomes n + 1. The pane follows from this table:
//
//	Case       Pane of the sample                 Panes of step i
//	q = 0      k if m < r, otherwise none         i
//	r = 0      k                                  i to i + q − 1
//	otherwise  2k if m < r, otherwise 2k + 1      2i to 2(i + q)
package metric
