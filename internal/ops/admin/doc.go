// Package admin is the operators' API under /v1/admin/: its handlers, their reports and a client.
// Any node answers for the whole cluster, by asking the others about their own replicas.
package admin
