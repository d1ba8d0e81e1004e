package erasure

import (
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/storage/tombstones"
)

// State is the tombstones that the log has. On the control shard, they are those of its map.
type State struct {
	tombstones.Head
	Index uint64 `json:"index"` // the last entry of a data shard that added some
	// Returned is the last entry that held an erased identifier when this replica applied it.
	Returned uint64 `json:"returned,omitempty"`

	sequence event.Sequence
}

// Sequence returns the tombstones. They must be saved in the log's file before the state is.
func (s *State) Sequence() event.Sequence { return s.sequence }

// Set replaces them.
func (s *State) Set(sequence event.Sequence) {
	s.sequence, s.Head = sequence, tombstones.HeadOf(sequence)
}

// Load follows decoding, and blocks.
func (s *State) Load(file *tombstones.File) error {
	loaded, err := file.Load(s.Head)
	s.Set(loaded)
	return err
}
