// Package admin is the operators' API under /v1/admin/: its handlers, their reports and a client.
//
// The goal is that an operator can call any node, and needn't know where a shard or its leader is. So there are two kinds of
// route (handler.go). A public one answers for the whole cluster. A local one answers only for the node that is asked, and
// other nodes call it.
//
// # Design
//
// An action on replicas, such as an audit, goes to each shard's nodes through a fanout (fanout.go). It may take hours, so it
// has no timeout, and ends only if its node goes silent.
//
// A change of the map is a control.Change. The node that was called gives it a ticket, and posts it to the control shard's
// seats in turn (seats.go, commit.go). The ticket keeps a late or repeated change from undoing a later one (ticket.go). The
// comment of package control says how to add such a command.
//
// A node may be cut off, or have an old map or a wrong clock. So an action that depends on those first has a [Prover] confirm
// them with a majority. A node that can't do that declines, and names others for the command to try (prover.go).
//
// Authentication is the server's job.
package admin
