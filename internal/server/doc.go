// Package server runs one node, or a proxy, in a real process.
//
// Package node has the protocol, but no goroutines, sockets or clocks. This package supplies those, and decides who may call
// what. [Run] is the place to start reading.
//
// # The way of a request
//
// One port serves everything. A connection's first bytes, inside TLS if it has that, tell its protocol (port.go):
//
//	HTTP/1.1  net/http serves the first request, and a front thread then takes the connection over (http.go)
//	HTTP/2    a front thread serves it, for both HTTP and gRPC (http2.go)
//	a link    Velocity's own frames, from a peer, a busy client's coordinator or a quiet client's relay (links.go, incoming.go)
//
// An HTTP, gRPC or relayed call goes to one of the node's own coordinators, which run on the front threads (package
// coordinator/pool). They reach the replicas as any client's would, so a node can take a call for any key, whether or not it
// has that key's shard. Coordinators' frames go to the loop, which owns the node.
//
// # Invariants
//
//  1. Only the loop touches the node's protocol state. Other threads read the map from a view, which never changes once it is
//     published (view.go).
//  2. A token is checked for each request, and not only when its connection is made. So a revocation reaches open connections
//     too (access.go, visitor.go).
//  3. Each token has a bounded share of the connections and of the memory for requests, so one caller's flood leaves room for
//     the others (places.go, buffers.go).
//  4. A node whose clock is known to be wrong refuses calls, since it would date their events (clock.go).
//  5. A node never starts on another node's folder, or with another hashing secret than its folder's (join.go).
//
// # Starting and stopping
//
// A node locks its folder, finds the map to start from (join.go, enroll.go), opens its replicas, and only then serves. To
// stop, it first fails its probes so that balancers notice, and then lets the requests in progress finish (entrance.go).
//
// An entrance is the part that callers see. A proxy is an entrance with a Go client behind it, in place of a node (proxy.go).
package server
