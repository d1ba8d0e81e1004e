package feature

// usualWidth is what the features of a usual file come to at most, with each group counted as three more.
const usualWidth = 40

// Width returns how many usual events take as much memory as one event may with these features, which is 1 to 17.
// An event that has other copies is compared with them on every counter, and its row's size says nothing of that.
// So whatever takes rows in bulk takes that many times fewer.
func (r *Rules) Width() int { return max((3*len(r.Groups)+len(r.Features))/usualWidth, 1) }
