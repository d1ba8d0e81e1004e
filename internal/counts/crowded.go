package counts

// Crowded reports that an import should wait for a recompute, and sees to it that there is one: the live views are near
// Full, or the import has outrun the recomputes, after which more would only take fresh memory.
// With hurry, the recompute needn't wait for its turn.
func (s *Store) Crowded(hurry bool) bool {
	outrun := len(s.generations) > 1 && s.current().inline.Last() >= 2*bulkGeneration
	crowded := outrun || s.liveBytes() >= s.cfg.Budget.liveShare()/4*3
	if crowded {
		s.recomputeThrough(s.generations[0])
	}
	if hurry {
		s.hurryRecompute()
	}
	return crowded
}
