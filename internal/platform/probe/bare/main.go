// Command bare is scaffolding: it times epoll, one read and one write for each call, with or without TLS.
package main

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	crand "crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"math/big"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"
	"unsafe"
)

type sock struct {
	net.Conn
	fd       int
	readable bool
}

func (s *sock) Read(b []byte) (int, error) {
	if s.fd == 0 {
		return s.Conn.Read(b)
	}
	if !s.readable {
		return 0, syscall.EAGAIN
	}
	s.readable = false
	n, _, e := syscall.RawSyscall6(syscall.SYS_RECVFROM, uintptr(s.fd), uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)), 0, 0, 0)
	if e != 0 {
		return 0, e
	}
	return int(n), nil
}
func (s *sock) Write(b []byte) (int, error) {
	if s.fd == 0 {
		return s.Conn.Write(b)
	}
	n, _, e := syscall.RawSyscall6(syscall.SYS_SENDTO, uintptr(s.fd), uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)), 0, 0, 0)
	if e != 0 {
		return 0, e
	}
	return int(n), nil
}

type c struct {
	s *sock
	t net.Conn
}

func pin(cpu int) {
	runtime.LockOSThread()
	m := uint64(1) << cpu
	syscall.RawSyscall(syscall.SYS_SCHED_SETAFFINITY, 0, 8, uintptr(unsafe.Pointer(&m)))
}
func take(x c, ep, i int, reno bool) {
	f, _ := x.s.Conn.(*net.TCPConn).File()
	fd, _ := syscall.Dup(int(f.Fd()))
	f.Close()
	x.s.Conn.Close()
	syscall.SetNonblock(fd, true)
	x.s.fd = fd
	if reno {
		syscall.SetsockoptString(fd, 6, 13, "reno")
	}
	syscall.EpollCtl(ep, 1, fd, &syscall.EpollEvent{Events: 1, Fd: int32(i)})
}
func wait(ep int, ev []syscall.EpollEvent) int {
	n, _, e := syscall.RawSyscall6(syscall.SYS_EPOLL_PWAIT, uintptr(ep), uintptr(unsafe.Pointer(&ev[0])), uintptr(len(ev)), 0, 0, 0)
	if e != 0 {
		return 0
	}
	return int(n)
}
func main() {
	secure := os.Args[1] == "tls"
	runtime.GOMAXPROCS(12)
	k, _ := ecdsa.GenerateKey(elliptic.P256(), crand.Reader)
	t := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: time.Now().Add(time.Hour)}
	der, _ := x509.CreateCertificate(crand.Reader, t, t, k.Public(), k)
	sc := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: k}}, SessionTicketsDisabled: true}
	l, _ := net.Listen("tcp", "127.0.0.1:22100")
	const N = 333
	var ss, cs [N]c
	var sep [2]int
	var cep [3]int
	for i := range sep {
		sep[i], _ = syscall.EpollCreate1(0)
	}
	for i := range cep {
		cep[i], _ = syscall.EpollCreate1(0)
	}
	for i := range N {
		a, _ := net.Dial("tcp", "127.0.0.1:22100")
		b, _ := l.Accept()
		cs[i].s, ss[i].s = &sock{Conn: a}, &sock{Conn: b}
		cs[i].t, ss[i].t = cs[i].s, ss[i].s
		if secure {
			x, y := tls.Client(cs[i].s, &tls.Config{InsecureSkipVerify: true}), tls.Server(ss[i].s, sc)
			d := make(chan error)
			go func() { d <- y.Handshake() }()
			x.Handshake()
			<-d
			cs[i].t, ss[i].t = x, y
		}
		take(ss[i], sep[i%2], i, true)
		take(cs[i], cep[i%3], i, false)
	}
	end := time.Now().Add(4 * time.Second)
	var wg sync.WaitGroup
	for j := range 3 {
		wg.Go(func() {
			pin(26 + j)
			var ev [3]syscall.EpollEvent
			var busy [N]bool
			buf := make([]byte, 4096)
			due := time.Now()
			for now := due; now.Before(end); now = time.Now() {
				if now.After(due) {
					i := rand.IntN(N/3)*3 + j
					if !busy[i] {
						busy[i] = true
						cs[i].t.Write(buf[:480])
						due = due.Add(time.Duration(rand.ExpFloat64() * 3e9 / 55000))
					}
				}
				for _, e := range ev[:wait(cep[j], ev[:])] {
					x := cs[e.Fd]
					x.s.readable = true
					x.t.Read(buf)
					busy[e.Fd] = false
				}
			}
		})
	}
	for j := range 2 {
		wg.Go(func() {
			pin(20 + j)
			var ev [64]syscall.EpollEvent
			buf := make([]byte, 4096)
			var p, r, w time.Duration
			var calls float64
			var owed, older []int32
			turn := time.Now()
			for a := turn; a.Before(end); a = time.Now() {
				n := wait(sep[j], ev[:])
				if n > 0 {
					b := time.Now()
					for _, e := range ev[:n] {
						x := ss[e.Fd]
						x.s.readable = true
						x.t.Read(buf)
						owed = append(owed, e.Fd)
						calls++
					}
					p += b.Sub(a)
					r += time.Since(b)
				}
				if a.Sub(turn) > 400*time.Microsecond {
					turn = time.Now()
					for _, i := range older {
						ss[i].t.Write(buf[:800])
					}
					w += time.Since(turn)
					older, owed = owed, older[:0]
				}
			}
			u := func(d time.Duration) float64 { return float64(d) / 1e3 / calls }
			fmt.Printf("%s %.0f/s epoll %.1f read %.1f write %.1f all %.1f\n", os.Args[1], calls/4, u(p), u(r), u(w), u(p+r+w))
		})
	}
	wg.Wait()
}
