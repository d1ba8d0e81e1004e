package control

import (
	"encoding/json"
	"reflect"
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/version"
)

// A Change is one command's change of the map. It is a pointer to a type that Kinds lists, and travels as JSON.
type Change interface {
	// Apply returns the map after m that has the change, or nil if m has it already. It alters neither m nor the Change.
	// An error that wraps ErrRefused is final. now is the cluster's time in Unix milliseconds if the Kind is Timed, and otherwise zero.
	Apply(m *cluster.Map, now int64) (*cluster.Map, error)
}

// A Surveyor is a Change that depends on how the nodes are. The seat asks them all once, before it applies the change.
type Surveyor interface {
	// See takes the nodes' answers, and the seat's map from before it asked.
	See(m *cluster.Map, nodes Survey)
}

// A Survey is what the nodes have just said of themselves.
type Survey interface {
	Health
	// Speaks returns each node's newest cluster version, or zero if it didn't answer.
	Speaks() map[cluster.NodeID]version.Cluster
	// MostSeats returns how many seats a node has the memory for, or zero if it didn't say.
	MostSeats(cluster.NodeID) int
	// TakenAt returns when the nodes were asked, in Unix milliseconds.
	TakenAt() int64
}

// A Kind says how one type of Change is carried out.
type Kind struct {
	Name string // in its routes
	// Once is for a change that another command can undo. The map keeps only 32 tickets, so frequent changes must do without.
	Once bool
	// Timed needs a time that a majority agrees with. The others also work while clocks are wrong.
	Timed bool
	// Direct is for a change that commands send as it is. Its Apply checks the input, which a public route does for the others.
	Direct bool

	of Change
}

// Kinds has every command that changes the map.
var Kinds = []Kind{
	{Name: "join", of: new(AddNode)}, // a node asks anew until it is a member, and hundreds may ask at once
	{Name: "depart", of: new(SetDeparture), Once: true},
	{Name: "shards", of: new(SetShards), Once: true},
	{Name: "features", of: new(ApplyFeatures), Once: true, Timed: true},
	{Name: "upgrade", of: new(Upgrade), Timed: true},
	{Name: "erase", of: new(AddTombstones)},

	{Name: "note", of: new(NoteHistory), Direct: true, Timed: true},
	{Name: "topics", of: new(NoteTopics), Direct: true},

	{Name: "demote", of: new(Demote), Direct: true, Timed: true},
	{Name: "promote", of: new(Promote), Direct: true, Timed: true},
	{Name: "yield", of: new(Yield), Direct: true, Timed: true},
	{Name: "lease", of: new(SetLease), Direct: true, Timed: true},
	{Name: "final-backup", of: new(NameFinalBackup), Direct: true},
	{Name: "own-backup", of: new(NoteBackup), Direct: true},
	{Name: "standby", of: new(NoteStandby), Direct: true, Timed: true},
	{Name: "drop-standbys", of: new(DropStandbys), Direct: true, Timed: true},

	{Name: "begin-restore", of: new(BeginRestore), Direct: true, Timed: true},
	{Name: "advance-restore", of: new(AdvanceRestore), Direct: true, Timed: true},
	{Name: "end-restore", of: new(EndRestore), Direct: true, Timed: true},
	{Name: "take-features", of: new(TakeFeatures), Direct: true, Timed: true},
	{Name: "lower-gaps", of: new(LowerGaps), Direct: true},
	{Name: "regain-trust", of: new(RegainTrust), Direct: true, Timed: true},
	{Name: "go-back", of: new(GoBack), Direct: true},
	{Name: "lost-rounds", of: new(NoteLostRounds), Direct: true},
}

// KindOf panics for a type that Kinds lacks.
func KindOf(c Change) Kind {
	return Kinds[slices.IndexFunc(Kinds, func(k Kind) bool { return reflect.TypeOf(k.of) == reflect.TypeOf(c) })]
}

// Decode reads the JSON of a change of this kind.
func (k Kind) Decode(text []byte) (Change, error) {
	c := reflect.New(reflect.TypeOf(k.of).Elem()).Interface().(Change)
	return c, json.Unmarshal(text, c)
}

// Encode returns a change's JSON.
func Encode(c Change) []byte {
	text, _ := json.Marshal(c) // changes hold only names, numbers and bytes
	return text
}
