package feature

import (
	"slices"
	"strconv"

	"example.com/velocity/internal/model/event"
)

// The limits of one group. Features beyond them start another group on the same fields.
const (
	GroupSize   = 8
	MaxOperands = 2
	MaxGroups   = 64
)

// A Group is up to GroupSize features with the same key, which are stored and read together.
// It never changes once it is made, so what is stored for it needs no migration: new features get new groups.
type Group struct {
	Slot  uint8  `json:"slot"`
	Since uint32 `json:"since"` // the definitions version that made it; older rows don't count on it
	// Replaced says that only calls under earlier definitions still need it, and any that are Switching (regroup.go).
	Replaced bool `json:"replaced,omitempty"`
	// PlaceBy is the one field of the key that chooses its shard. If it is empty, all of them do.
	PlaceBy string `json:"place_by,omitempty"`
	// Automatic says that no operator asked for it: it was made to replace one of the Misfits.
	Automatic bool `json:"automatic,omitempty"`
	// FormerIDRule is the rule that it was made under and still counts by, if the id memory has been shortened since.
	FormerIDRule *IDRule `json:"former_id_rule,omitempty"`

	Features   []*Feature      `json:"-"`
	By         []uint8         `json:"-"` // field numbers
	ByMask     event.FieldMask `json:"-"`
	Needs      event.FieldMask `json:"-"` // every field that its features read
	Operands   []Operand       `json:"-"`
	Longest    int64           `json:"-"` // the greatest window plus bucket
	IDMemory   int64           `json:"-"` // the greatest of its features'
	Latest     uint8           `json:"-"` // a bit for each feature that is Latest
	Switching  bool            `json:"-"` // some feature is
	IsLifetime bool            `json:"-"` // all its features are

	revision event.FieldMask // the schema's revision field, if it has one
	replies  uint64          // a bit for each event type that some feature replies to
	// revisionsFirst is as in a RevisionRule. misranks says that it is false, though it would be true of a new group.
	revisionsFirst, misranks bool
	// What follows is worked out in advance, for Route, Key and Fact.
	placing uint8 // the number of PlaceBy
	seed    event.Hash
	taking  [MaxTypes]uint8    // by event type, the features that list it
	readers [MaxOperands]uint8 // likewise by operand
	tests   []test
	// compared has the operands that a Same reads, and hasLast says that some feature is a Last.
	compared event.FieldMask
	hasLast  bool
	carried  uint8 // the features that count only carried copies
}

// A test is a filter, and all the features that have it.
type test struct {
	*Filter
	spelled  string
	features uint8
}

func (f *Group) hasRoom(more ...*Feature) bool { return fitInOneGroup(slices.Concat(f.Features, more)) }

// join adds a feature whose names are resolved.
func (f *Group) join(feature *Feature) {
	feature.Group, feature.Bit = f, uint8(len(f.Features))
	f.Features = append(f.Features, feature)
	f.replies |= feature.replies
	f.Needs |= feature.Needs
	f.Switching = f.Switching || feature.Switching
	f.Longest = max(f.Longest, feature.Window+feature.Bucket)
	f.IDMemory = max(f.IDMemory, feature.IDMemory)
	f.seed = event.Hash{Hi: uint64(f.Since), Lo: uint32(f.Slot)}.Combine(event.Hash{})
	f.compared, f.hasLast = f.compared|feature.Compares(), f.hasLast || feature.Kind == Last
	bit := uint8(1) << feature.Bit
	if f.IsLifetime = feature.IsLifetime; feature.CarriedOf != nil {
		f.carried |= bit
	}
	if f.IsLifetime {
		feature.tag = feature.newTag()
		if feature.Kind == LastSeen {
			feature.loserTag = event.Tag(^feature.ruleChecksum())
		}
	}
	if feature.Latest {
		f.Latest |= bit
	}
	for eventType := range uint8(MaxTypes) {
		if feature.Takes(eventType) {
			f.taking[eventType] |= bit
		}
	}
	if feature.of != 0 {
		f.readers[feature.Operand] |= bit
	}
	for i := range feature.Where {
		filter := &feature.Where[i]
		spelled := filter.String()
		at := slices.IndexFunc(f.tests, func(t test) bool { return t.spelled == spelled })
		if at < 0 {
			at, f.tests = len(f.tests), append(f.tests, test{Filter: filter, spelled: spelled})
		}
		f.tests[at].features |= bit
	}
}

// An Operand is a field that features sum or count distinct values of.
type Operand struct {
	Field  uint8
	Member bool // a distinct member, not an amount
}

// A Fact is what one copy of an event means to one key.
type Fact struct {
	ID       event.Hash
	Time     int64
	Operands [MaxOperands]event.Hash // a member, or an amount in Hi; zero unless a Same or a feature in Counts reads it
	Counts   uint8                   // bit i: the group's feature i counts this copy

	Revision  int64 `json:",omitempty"`
	Withdraws uint8 `json:",omitempty"` // see Group.Withdrawn
}

// Amount returns the value that a feature of amounts takes from the fact.
func (f *Fact) Amount(of *Feature) int64 { return int64(f.Operands[of.Operand].Hi) }

// Member returns the member that a Distinct or a Same takes from the fact.
func (f *Fact) Member(of *Feature) event.Hash { return f.Operands[of.Operand] }

// HasKey reports whether e has every field of the group's key.
func (f *Group) HasKey(e *event.Event) bool { return e.Present()&f.ByMask == f.ByMask }

// Applies reports whether any of the group's features is in the reply to e. Its row then names the group, even if it counts nothing there.
func (f *Group) Applies(e *event.Event) bool { return f.replies>>e.Type&1 != 0 && f.HasKey(e) }

// Route returns the hash that places e's key on a shard. With PlaceBy it is that of a key of only that field,
// so the two are on one shard, and share a row.
func (f *Group) Route(e *event.Event) event.Hash {
	if f.PlaceBy != "" {
		return e.Digest(f.placing)
	}
	return f.KeyDigest(e)
}

// KeyDigest returns the hash of all the fields of e's key. Groups with the same fields share it.
func (f *Group) KeyDigest(e *event.Event) event.Hash {
	digest := e.Digest(f.By[0])
	for i := 1; i < len(f.By); i++ {
		digest = digest.Combine(e.Digest(f.By[i]))
	}
	return digest
}

// Key returns the hash under which e's key is stored. It is uniform within a shard, and differs between groups.
func (f *Group) Key(e *event.Event) event.Hash { return f.KeyAfter(e, e.LastErasure(f.ByMask)) }

// KeyAfter is Key as it was while one erasure of the key, or with zero none, was the last.
func (f *Group) KeyAfter(e *event.Event, erasedAt int64) event.Hash {
	var digest event.Hash
	if field := f.By[0] % event.MaxFields; len(f.By) == 1 && e.Identifiers.Has(field) { // the usual key, without two calls
		digest = e.Identifier(field)
	} else {
		digest = f.KeyDigest(e)
	}
	if f.hasLast { // the low bits choose the replicas that count a key, and one of them must give all its last values
		return digest.Combine(event.Hash{Hi: f.seed.Hi + uint64(erasedAt)})
	}
	return f.seed.Plus(digest).Combine(event.Hash{Hi: uint64(erasedAt)})
}

// DigestIn undoes Key for a key that was never erased, and returns its KeyDigest. For any other, the result stands for nothing.
func (f *Group) DigestIn(key event.Hash) event.Hash {
	if f.hasLast {
		return event.Uncombine(key, event.Hash{Hi: f.seed.Hi})
	}
	return event.Uncombine(key, event.Hash{}).Minus(f.seed)
}

// KeyText spells each field of e's key: a label as it is, and an identifier's hash in hexadecimal.
func (f *Group) KeyText(e *event.Event) []string {
	text := make([]string, len(f.By))
	for i, field := range f.By {
		switch {
		case e.Identifiers.Has(field):
			text[i] = e.Identifier(field).String()
		case e.Labels.Has(field):
			text[i] = string(e.Label(field))
		default:
			text[i] = strconv.FormatInt(e.Integer(field), 10)
		}
	}
	return text
}

// Fact works out which features count e, which must have the group's key.
func (f *Group) Fact(e *event.Event) (fact Fact) {
	fact.ID, fact.Time = e.Copy.ID(), e.Time
	fact.Revision, fact.Withdraws = f.RevisionOf(e), f.Withdrawn(e)
	fact.Counts = f.Count(&fact.Operands, e)
	return fact
}

// Count is Fact for only its Operands and Counts.
func (f *Group) Count(operands *[MaxOperands]event.Hash, e *event.Event) (counts uint8) {
	if e.Type < MaxTypes {
		counts = f.taking[e.Type]
	}
	if counts&f.carried != 0 && !e.Bounds() {
		counts &^= f.carried
	}
	if f.IsLifetime {
		counts &= f.admitting(e.Tags())
	}
	for _, t := range f.tests {
		if counts&t.features != 0 && !t.passes(e) {
			counts &^= t.features
		}
	}
	*operands = [MaxOperands]event.Hash{}
	for i, operand := range f.Operands {
		switch readers := f.readers[i]; {
		case counts&readers == 0 && (!operand.Member || !f.compared.Has(operand.Field)):
		case !e.Present().Has(operand.Field):
			counts &^= readers
		case operand.Member:
			operands[i] = e.Digest(operand.Field)
		case e.Integers.Has(operand.Field):
			operands[i].Hi = uint64(e.Integer(operand.Field))
		}
	}
	return counts
}
