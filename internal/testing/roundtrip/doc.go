// Package roundtrip holds the tests that take events out of real clusters and put them back: by export and import, and by
// backup and restore.
package roundtrip
