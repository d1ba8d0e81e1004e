package counters

import "example.com/velocity/internal/counters/fold"

// A budget divides a store's memory.
type budget struct {
	recent   int64 // the rows that the id index has in RAM, which include all that the stream has yet to do
	step     int64 // the rows that the stream or the recompute sorts at once
	held     int64 // the most for runs that are only in RAM
	resident int64
	suspects int64 // for a list or filter of what must be corrected
	erased   int64 // likewise, after an erasure
}

// mostSorting is where sorting more at once stops paying.
const mostSorting = 1280 << 20

// mostHeld is room for the runs of a merge at any rate.
const mostHeld = 4 << 30

func (c *core) budget() budget {
	total := c.Memory()
	sorting, perByte := sortingRoom(total), 2*fold.MemoryPerByte(c.setting.Rules)+1 // both fold, and the recompute copies its rows
	b := budget{recent: total / 8, step: sorting / perByte, suspects: total/32 + 1, erased: total/8 + 1}
	rest := max(total-b.recent-sorting-c.catalog.current.Sizes().Memory-c.IDFolder.Memory()-c.borrowed, total/8)
	b.held = min((rest-total/8)/4, mostHeld)
	held, most := c.Folder.Held()
	b.resident = max(rest-max(held, min(most, b.held)), total/8) // the pages that held runs have used stay with the process
	return b
}

func sortingRoom(memory int64) int64 { return min(memory/24*5, mostSorting) }

// allFiltersRoom returns what recent rows, sorting, and the least share of resident records leave of a store's memory.
func allFiltersRoom(memory int64) int64 { return memory - memory/8 - sortingRoom(memory) - memory/8 }

// idFilterRoom returns the room for the filters of ids. They get most of allFiltersRoom, since every event asks them, while
// only an event with a cold key asks the runs' filters.
func idFilterRoom(memory int64) int64 { return allFiltersRoom(memory) / 6 * 5 }

func (c *core) runFilterRoom() int64 {
	return min(FilterRoom(c.Memory()), allFiltersRoom(c.Memory())-min(c.IDFolder.Memory(), idFilterRoom(c.Memory())))
}

// FilterRoom returns how much of a store's memory may hold copies of its runs' filters. Resident records get what those leave.
func FilterRoom(memory int64) int64 { return memory / 8 * 3 }
