// Package api is a node's HTTP interface: the Loki and OTLP tenant API, the operator endpoints, and access control.
//
// # Slow uploads
//
// An upload holds memory for the bytes that have arrived, and for at most 256 KiB more. While that memory is scarce,
// uploads get it in steps of 2 MiB, and return after a second what they have not filled. Uploads that have started
// never wait only for each other: a further 40 MiB lets them finish in turn. If one tenant holds that, the others
// finish in another 2.5% of --memory-limit. An upload that has waited 7 s gets 503, or 3 s if it is small.
//
// A client has a minute to send a body. A push earns another second for each 64 KiB that arrives while no upload waits
// for memory. An HTTP/2 stream carries 64 KiB in each round trip.
//
// Unfinished request lines and headers may take 1/32 of --memory-limit. Beyond that, the node stops reading those over
// 4 KiB, and after a second closes the connections with the oldest ones.
package api
