// Package version says which formats each release reads and writes.
//
// A cluster version names one set of formats. A build speaks its own and the one before, and the cluster map has the active one.
// A node reads every format that it speaks, and writes only the active ones. So until "velocity upgrade finish" raises the active
// version, nodes of two releases work together, and any of them can go back. docs/formats/README.md says how to change a format.
//
// There are two floors. A node talks only to releases that speak Oldest or later, but it opens the folders of every release.
// A cluster whose map is older than Oldest is upgraded by stopping all its nodes, and its control leader then raises the map.
package version

import "fmt"

// A Cluster is a cluster version.
type Cluster uint16

const (
	// First is the version of release 0.4, which the clusters of earlier releases take too. This build only opens their folders.
	First Cluster = 1
	// Second is the version of release 0.5. This build only opens its folders too.
	Second Cluster = 2
	// Third is the version of release 0.6.
	Third Cluster = 3
	// Fourth is the version of release 0.7.
	Fourth Cluster = 4
)

// Formats are what a node writes while a cluster version is active.
type Formats struct {
	Cluster Cluster
	Release string // the first that spoke it

	Link        uint16 // with all that links carry. Its two ends agree on it, whichever cluster version is active
	WAL         byte
	ShardLog    byte
	LastEntry   byte // the highest kind of log entry
	ShardState  byte
	LostRecord  byte
	Run         byte
	RunManifest byte
	IDFile      byte
}

// spoken has the one or two cluster versions that this build speaks, the older first.
var spoken = []Formats{
	{
		Cluster: Third,
		Release: "0.6",

		Link: 10,

		WAL: 2,

		ShardLog: 4,

		LastEntry: 15,

		ShardState: 6,
		LostRecord: 1,

		Run:         4,
		RunManifest: 6,

		IDFile: 1,
	},
	{
		Cluster: Fourth,
		Release: "0.7",

		Link: 11,

		WAL: 2,

		ShardLog: 5,

		LastEntry: 15,

		ShardState: 6,
		LostRecord: 1,

		Run:         4,
		RunManifest: 6,

		IDFile: 1,
	},
}

// Oldest returns the formats of the oldest cluster version that this build speaks.
func Oldest() Formats { return spoken[0] }

// Newest returns this build's own formats.
func Newest() Formats { return spoken[len(spoken)-1] }

// Formats returns what to write while v is active. A version that this build only opens gets the oldest formats that it speaks.
func (v Cluster) Formats() Formats {
	return spoken[min(max(v, Oldest().Cluster), Newest().Cluster)-Oldest().Cluster]
}

// Retired reports that this build no longer speaks v, and only opens its folders.
func (v Cluster) Retired() bool { return v < Oldest().Cluster }

// ErrRetired says what to do with a cluster that is at the retired version v, and has nodes of an earlier release.
func (v Cluster) ErrRetired() error {
	return fmt.Errorf("the cluster is at cluster version %d, in which release %s can't run beside an earlier one: "+
		`start every node with %[2]s, or go back to %s and run "velocity upgrade finish" first`, v, Newest().Release, Oldest().Release)
}

// Check returns an error if v is from a later release, whose formats this build can't read.
func (v Cluster) Check() error {
	if v > Newest().Cluster {
		return fmt.Errorf("the cluster has been upgraded to cluster version %d, and release %s speaks up to %d: run a later release",
			v, Newest().Release, Newest().Cluster)
	}
	return nil
}
