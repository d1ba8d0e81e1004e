// Package rpc is how operators' commands call nodes, and how nodes call each other on their behalf.
//
// It has one answer to each of three questions.
//
// Is it worth trying again? [ClassOf] sorts every error into one of three classes. A node's answer is decoded into an [Error],
// whose status gives the class. A command marks what it finds out for itself with [Refuse] or [Damage].
//
// For how long? [Retry] is the loop. Its patience counts from the last [Progress], so a command that has run for hours
// still outlasts an election. [Nodes] runs that loop over a cluster's nodes, and [Client] over those that a node names when it declines.
//
// Is that node still there? A call may take hours, so no timeout can end it. A [Watchdog] ends it once the node gives no sign of life.
//
// # Adding a command
//
// A command that reads has a route in package admin, and a method of admin.Client that calls [Caller.Ask].
// If it streams, its route is in package transfer, and it reads through [Caller.Stream]. Wrap the call in [Nodes.Do] if any node
// can serve it and it is safe to repeat. A command that changes the cluster map is a control.Change: see that package.
// Either way, it needs no loop, timer or error type of its own.
package rpc
