//go:build !linux

package linux

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// This file stands in for linux.go, which documents each name. Every call fails with ENOSYS.

// A lock then belongs to the process, which is enough to keep two tools from planning one folder.
const (
	F_OFD_GETLK = unix.F_GETLK
	F_OFD_SETLK = unix.F_SETLK
)

// These are numbers that the system does not know.
const (
	EPOLLERR = 1<<30 + iota
	EPOLLET
	EPOLLHUP
	EPOLLIN
	EPOLLOUT
	EPOLLRDHUP
	EPOLL_CLOEXEC
	EPOLL_CTL_ADD
	EPOLL_CTL_DEL
	EPOLL_CTL_MOD
	EFD_CLOEXEC
	EFD_NONBLOCK
	SIOCINQ
	SIOCOUTQ
	SOCK_CLOEXEC
	SOCK_NONBLOCK
	TCP_CONGESTION
	TCP_INFO
	TCP_KEEPIDLE
	AT_EMPTY_PATH
	FADV_DONTNEED
	FADV_RANDOM
	O_DIRECT
	RWF_DSYNC
	RWF_NOWAIT
	STATX_BTIME
	F_SETLEASE
	MADV_COLLAPSE
	MADV_HUGEPAGE
	MADV_POPULATE_WRITE
	PR_SET_DUMPABLE
	PR_SET_THP_DISABLE
	PR_SET_TIMERSLACK
	SCHED_BATCH
	SCHED_IDLE
	SYS_EPOLL_PWAIT2
	SYS_FUTEX
	SYS_IO_DESTROY
	SYS_IO_GETEVENTS
	SYS_IO_SETUP
	SYS_IO_SUBMIT
	SYS_NANOSLEEP
	SYS_PWRITE64
)

const (
	BPF_TCP_CLOSE = iota
	BPF_TCP_ESTABLISHED
)

type (
	CPUSet     struct{}
	EpollEvent struct {
		Events uint32
		Fd     int32
	}
	SchedAttr struct {
		Policy  uint32
		Nice    int32
		Runtime uint64
	}
	Statx_t struct {
		Mask  uint32
		Btime unix.Timespec
	}
	Sysinfo_t struct {
		Totalram uint64
		Unit     uint32
	}
	TCPInfo struct {
		State                                                                   uint8
		Data_segs_out, Dsack_dups, Last_ack_recv, Last_data_recv, Total_retrans uint32
		Min_rtt, Notsent_bytes, Sacked, Snd_mss, Snd_wnd, Unacked               uint32
		Bytes_acked                                                             uint64
	}
)

func (*CPUSet) Set(int)        {}
func (*CPUSet) IsSet(int) bool { return false }
func (*CPUSet) Count() int     { return 0 }

func Accept4(fd, flags int) (int, unix.Sockaddr, error) { return -1, nil, unix.ENOSYS }

func EpollCreate1(flags int) (int, error) { return -1, unix.ENOSYS }

func EpollCtl(poller, op, fd int, event *EpollEvent) error { return unix.ENOSYS }

func Eventfd(count uint, flags int) (int, error) { return -1, unix.ENOSYS }

func Fadvise(fd int, offset, length int64, advice int) error { return unix.ENOSYS }

func Fallocate(fd int, mode uint32, offset, length int64) error { return unix.ENOSYS }

func GetsockoptTCPInfo(fd, level, option int) (*TCPInfo, error) { return nil, unix.ENOSYS }

func IoctlGetUint32(fd int, request uint) (uint32, error) { return 0, unix.ENOSYS }

func Prctl(option int, a, b, c, d uintptr) error { return unix.ENOSYS }

func SchedGetAttr(pid int, flags uint) (*SchedAttr, error) { return nil, unix.ENOSYS }

func SchedSetAttr(pid int, attr *SchedAttr, flags uint) error { return unix.ENOSYS }

func SchedGetaffinity(pid int, set *CPUSet) error { return unix.ENOSYS }

func SchedSetaffinity(pid int, set *CPUSet) error { return unix.ENOSYS }

func Setresgid(actual, effective, saved int) error { return unix.ENOSYS }

func Setresuid(actual, effective, saved int) error { return unix.ENOSYS }

func Statx(dir int, path string, flags, mask int, stat *Statx_t) error { return unix.ENOSYS }

func Sysinfo(info *Sysinfo_t) error { return unix.ENOSYS }

func FragmentSize(s *unix.Statfs_t) int64 { return int64(s.Bsize) }

func DieWithParent(*syscall.SysProcAttr) {}
