// Package control works out each next cluster map: from an operator's command, or from what the nodes report.
//
// The goal is that a cluster grows, shrinks and heals without an operator placing any seat, and that no request waits for this.
// The map only says who should hold each seat. The shard's replicas carry a move out among themselves (package
// replica/membership), so a map that is late or badly planned can cost time, but no acknowledged event.
//
// # Invariants
//
//  1. Nothing here reads a clock or does I/O. A map goes in, with the time and what is known of the nodes, and the next map
//     comes out. Package node proposes that to the control shard.
//  2. Each map is made from the one before, and has the next version. Of two that are made from one version, the control shard
//     takes only the first.
//  3. All that must last is in the map. A [Controller] only remembers the nodes' reports, so a new leader starts with a new one.
//
// # How the cluster heals
//
// Each node reports how its replicas are, at least once a second. The control shard's leader gives those reports to its
// Controller, and asks it for the next map. [Plan] records the moves that have arrived, abandons those that won't, and starts
// a few new ones. A node that stays silent loses its seats to others, unless so many are silent that an [Outage] is the likelier cause.
//
// # The files
//
//	change.go                 the table of commands
//	commands.go               those about nodes, shards, features, erasures and imports
//	roles.go, restores.go     those about standbys and backups
//	changes.go                joining, draining, removing and replacing, and when they are refused
//	plan.go, moves.go         finishing, abandoning and starting moves
//	shards.go                 adding and retiring shards
//	controller.go, report.go  who is up, who is dead, and when to plan
//
// # How a command changes the map
//
// A command is a [Change]. The node that an operator calls gives it a ticket, and passes it to a seat of the control shard.
// The seat applies it to the newest map and proposes the result, again and again until Apply finds that the map has it.
// If that seat is slow or its answer is lost, the node asks the next one too. So Apply runs many times, on many maps and nodes.
//
// Three rules keep a change from undoing a later one.
//
//  1. A seat builds only on maps that existed while the node was still waiting for the ticket.
//  2. A change of a [Kind] with Once leaves its ticket in the map. A seat that finds the ticket there, and the change gone, refuses.
//  3. A ticket begins at the node, so it can't tell that the operator's request was itself late. A change that a command has
//     worked out from a map names what it relied on, such as the term in a [Basis], and Apply refuses once that has moved.
//
// # Adding a command
//
//  1. Write a type whose JSON holds the arguments, and its Apply.
//  2. Add a row to [Kinds].
//  3. If operators call it over HTTP, give it a route in package admin: h.change(parse), where parse checks the input.
//     If only our own commands send it, make it Direct, and send it with transfer.Sender.Change.
//
// Seats of the release before know neither a new kind nor a new argument, so both must wait for the cluster version that adds them.
package control
