// Package conformance holds one suite of tests that runs through HTTP, gRPC and the Go client against a real cluster.
package conformance
