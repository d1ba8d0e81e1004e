package intake

import "example.com/velocity/internal/machine/prefetch"

// Warm lists the cache lines that Answers reads, and the next request writes.
func (r *Request) Warm(lines *prefetch.List) { lines.WriteSpan(prefetch.Elements(r.answers)) }
