package invariant

import "testing"

// LinkerFlag turns the checks on in a program that a test builds. It goes in -ldflags.
const LinkerFlag = "-X example.com/velocity/internal/platform/invariant.linked=on"

// linked is set by LinkerFlag.
var linked string

// Enabled is true in every test binary, and in programs built with LinkerFlag.
//
// It is off in releases, where a wrong check would stop every replica of a shard at once. journal/invariants.md has the reasons.
var Enabled = testing.Testing() || linked != ""
