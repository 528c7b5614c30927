# OIDC tokens: keys in the background, and paced refusals

## The problem

A hosted service signs users in at its identity provider, and a JSON web token got 401. A push checks its token up to three times, and anyone
can send a bad one. So neither the provider nor a signature may be on the path of a push.

## Keys

`go-oidc`'s `RemoteKeySet` was read, and not used. It fetches the keys again after each failed signature, so a flood of bad tokens keeps a request
to the provider in flight. It drops a withdrawn key only at such a fetch. And its errors do not tell an outage, after which an agent must resend,
from a bad token. One goroutine now reads the keys every minute, and at most every 2 s on demand (`f752b59d`). The library still does the
discovery and the verification.

A verified token is cached by its SHA-256: 0.7 µs, against 61 to 65 µs for RS256. The node's shared cache was not used, since searches could evict tokens.

## Floods

Three nodes shared one core. Pushes of 100 lines arrived at 100 a second, and other cores repeated a bad token without a pause. Three runs each:

| Flood | Mechanism | Refusals a second | Push median, ms | 99th percentile, ms |
| --- | --- | --- | --- | --- |
| None, stored token | | | 3.0, 2.8, 3.2 | 8, 9, 8 |
| None, OIDC token | | | 2.8, 2.8, 2.9 | 8, 6, 9 |
| 64 connections, bad signature | One verification at a time, and a pause of 9 times each failure | 570 | 3.0, 2.5, 2.8 | 11, 7, 12 |
| 64, unknown key | They wait for the next read of the keys | 51 | 3.0, 2.8, 3.0 | 8, 8, 8 |
| 64, malformed | None | 14,000 | 9.4, 9.1, 8.8 | 64, 64, 31 |
| 64, malformed | Beyond 500 refusals a second, up to 128 wait | 560 | 3.1, 3.0, 3.2 | 15, 9, 10 |
| 512, malformed | The same | 17,000 | 34, 36, 43 | 87, 116, 110 |
| 512, malformed | **One may wait for each 512 KiB of the memory budget** | 1,010 | 3.3, 3.2, 2.6 | 58, 39, 48 |

The first guess was that signatures are the danger. The cheapest refusal was worse, because it is repeated fastest, and it had always been possible with
stored tokens. The number of waiting requests is bounded, since the listener cannot evict a connection whose handler runs. A flood over more
than a sixth of a node's connections therefore still competes for its CPU, as one of `/ready` does.

In one series, two consecutive runs had medians of 407 and 540 ms, one of them without a flood, while the nodes used less CPU than usual. It did not recur in
the two other series. A stall of the shared disk is the likely cause, but was not confirmed.

## The web page

It is a public client, and redeems its code at the provider. A relay on the node would allow client secrets and need no CORS, but would let
anonymous clients send requests to the provider. The page sends the ID token, since an access token may be opaque.

## Tokens that a tenant creates

A token may not outlive its creator. Otherwise a stolen sign-in of an hour could become permanent. The cost is that tokens for agents need a stored
administrator token. Selectors are compared by their matchers, since the inclusion of regular expressions is costly to decide; that refuses some narrower selectors.
