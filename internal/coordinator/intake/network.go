package intake

import (
	"net/netip"

	"example.com/velocity/internal/model/feature"
)

// These IPv6 ranges stand for IPv4 hosts, whose address is in the last four bytes. Each would be one /64 for all of them.
var (
	nat64      = netip.MustParsePrefix("64:ff9b::/96")
	localNAT64 = netip.MustParsePrefix("64:ff9b:1::/48")
	translated = netip.MustParsePrefix("::ffff:0:0:0/96")
	compatible = netip.MustParsePrefix("::/96")
	teredo     = [4]byte{0x20, 0x01} // 2001::/32
)

func networkOf(addr netip.Addr, network *feature.Field) netip.Prefix {
	if addr.Is6() {
		addr = hostBehind(addr)
	}
	if addr.Is4() {
		return netip.PrefixFrom(addr, network.V4Bits).Masked()
	}
	return netip.PrefixFrom(addr, network.V6Bits).Masked()
}

// hostBehind returns the IPv4 host that an IPv6 address stands for, or else that address.
func hostBehind(addr netip.Addr) netip.Addr {
	all := addr.As16()
	last := [4]byte(all[12:])
	switch {
	case [4]byte(all[:4]) == teredo:
		return netip.AddrFrom4([4]byte{^last[0], ^last[1], ^last[2], ^last[3]})
	case all[0] != 0: // in none of the other ranges, as is usual
	case nat64.Contains(addr), translated.Contains(addr),
		compatible.Contains(addr) && last[0] != 0,                 // not :: or ::1
		localNAT64.Contains(addr) && last[1]|last[2]|last[3] != 0: // under a prefix shorter than /96, these are zero
		return netip.AddrFrom4(last)
	}
	return addr
}
