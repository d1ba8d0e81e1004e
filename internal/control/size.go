package control

import "example.com/velocity/internal/model/cluster"

// CheckSize refuses a change that takes the map past its limit, or further past it.
func CheckSize(m, next *cluster.Map) error {
	if size := len(next.Encode()); size > cluster.MaxBytes && size > len(m.Encode()) {
		return refuse("the cluster map would take %d KiB, and the limit is %d", size>>10, cluster.MaxBytes>>10)
	}
	return nil
}
