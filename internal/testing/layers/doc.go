// Package layers tests that the code keeps to the rules in docs/architecture.md.
package layers
