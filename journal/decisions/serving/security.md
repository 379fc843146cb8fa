# Security defaults

## Problem

Clients and peers share one port. `curl -d` must work on a local node with no setup, yet a web page
must not be able to write to that node, and no setting should leave one way in open while another is
closed.

## Web pages

| Option | Outcome |
|---|---|
| Require `Content-Type: application/json`, which forces a preflight | Rejected: it breaks plain `curl -d`, and does nothing against DNS rebinding. |
| Refuse a foreign `Origin` | Chosen. Browsers add it to every POST, PUT and DELETE. |
| Accept only `localhost` and IP addresses as `Host` | Too strict: nginx sends its upstream's name by default. Names without a dot are accepted when there is no `Origin`, and so is the advertised host. With API keys the check is off, because a page has no key. |

A test in Chromium sends a `no-cors` POST from another origin and confirms that no row appears.

## Keys and peers

API keys alone would be pointless, because the peer protocol on the same port can read and write
everything. A node with keys and seeds therefore refuses to start without a cluster secret, and a
single node with keys makes up a random one.

Forwarded reads need a credential. Passing on the caller's key would take one stream for each key,
and using a configured key would couple forwarding to rotation and might send the admin key. They
use a read-only key, derived from the cluster secret with HMAC.

`cluster.json` holds each node's command but must hold no secret. If the secrets came from the
environment, running that command elsewhere would start a node with the cluster's data and no
authentication. `cluster up` adds `--require-api-key`, so it fails instead. For the same reason an
empty key variable is an error. TOML errors are reported by line number only, because the parser's
own message quotes the line.

## TLS

rustls with ring, which is small and needs only a C compiler. rustls marks this provider as
deprecated because it has no post-quantum key exchange; aws-lc-rs has one and was not tried.

`crates/server/examples/security_cost.sh` ran the reference workload on 3 replicas in one 8-core VM (300,000
rows, 18,000 searches/s, 10,000 writes/s, 10 s), in six alternating pairs. Every second pair had
wake-up pacing off.

| Server cores | 1 | 2 | 3 | 4 | 5 | 6 | Mean |
|---|---|---|---|---|---|---|---|
| No security | 2.55 | 2.13 | 2.33 | 2.23 | 2.52 | 2.46 | 2.37 |
| TLS, keys, encrypted peers | 2.59 | 2.44 | 2.63 | 2.73 | 2.35 | 2.54 | 2.55 |

The mean cost is 7%, against a target of 15%. Single pairs range from -7% to +22%, so the noise is
as large as the effect. A stream authenticates once, and one TLS record carries a whole frame.
