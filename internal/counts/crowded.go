package counts

// Crowded reports that the live views are near enough to Full for an import to wait, and sees to it that they are recomputed.
func (s *Store) Crowded() bool {
	if s.liveBytes() < s.cfg.Budget.liveShare()/4*3 {
		return false
	}
	s.recomputeThrough(s.generations[0])
	return true
}
