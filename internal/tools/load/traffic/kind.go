package traffic

import "math"

// A Kind is a population's keys of one sort, such as its cards or the emails of its accounts. They have ranks from 1, the busiest first.
type Kind struct {
	Field     Field
	Keys      uint64
	AuthShare float64 // of their events

	share float64 // of Tallowmere's keys
	rate  float64 // events a second on all of Tallowmere's
}

// Kinds lists the keys of one field. The population must have no Offset.
func (p Population) Kinds() []Kind {
	kind := func(f Field, keys, eventShare, auths float64) Kind {
		return Kind{Field: f, Keys: uint64(math.Round(keys * p.Share)), AuthShare: auths, share: p.Share, rate: averageRate * eventShare}
	}
	return []Kind{
		kind(Card, cards, authShare, 1), kind(Email, cards, authShare, 1),
		kind(Account, accounts, 1-authShare, 0), kind(Email, accounts, 1-authShare, 0),
		kind(Device, devices, 1, authShare), kind(IP, addresses, 1, authShare),
	}
}

// Rate returns the events a second that a key has on an average day. It is as busy as its counterpart among all of Tallowmere's.
func (k Kind) Rate(rank uint64) float64 {
	return k.rate * newZipf(float64(k.Keys)/k.share, 0).density(float64(rank)/k.share)
}

// AppendKey appends the text of a key that isn't tracked.
func (k Kind) AppendKey(dst []byte, rank uint64) []byte {
	r := Request{Type: Login}
	if k.AuthShare == 1 {
		r.Type = Auth
	}
	r.Values[Card], r.Values[Account], r.Values[Device], r.Values[IP] = rank, rank, rank, rank
	r.deriveEmail()
	return r.AppendValue(dst, k.Field)
}
