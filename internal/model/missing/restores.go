package missing

// Restores is what the definitions remember of restores that haven't ended with a whole backup.
type Restores struct {
	// Restoring names the imports that have begun one, and not said that it is over. Meanwhile no feature is Whole.
	Restoring []uint64 `json:"restoring,omitempty"`
	// Unrestored is the end of their gap.
	Unrestored int64 `json:"unrestored_ms,omitempty"`
	// UnrestoredAsOf is the time of the newest of their backups. No older one has its rows.
	UnrestoredAsOf int64 `json:"unrestored_as_of_ms,omitempty"`
	// UnrestoredRow is the time of the latest row that has come. Its backup has it, and so does any later one until it expires.
	UnrestoredRow int64 `json:"unrestored_row_ms,omitempty"`
	// Unproven names their runs. One that reads the same files again, and finds them whole, is taken out. Zero is any of an earlier release.
	Unproven []uint64 `json:"unproven,omitempty"`
	// Settled counts the times that a restore has ended or gaps were closed. A note that was sent before one must not follow it.
	Settled uint64 `json:"settled,omitempty"`
}
