package netio

import (
	"instep/internal/engine/prefetch"
	"instep/internal/engine/process/lever"
	"unsafe"
)

var (
	warmConns = lever.New("warm-conns", false)
	reno      = lever.New("reno", false)
)

func warm(conns []*conn, i int, reads bool) {
	if i+2 < len(conns) {
		prefetch.Range(uintptr(unsafe.Pointer(conns[i+2])), 128)
	}
	if i+1 < len(conns) {
		c := conns[i+1]
		if reads {
			prefetch.Range((*[2]uintptr)(unsafe.Pointer(&c.handler))[1], 448)
		} else {
			prefetch.Range(uintptr(unsafe.Pointer(unsafe.SliceData(c.out))), 1)
		}
	}
}
