package deploy

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	accounts "os/user"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"instep/internal/engine/process/linux"
)

// A cluster folder is private to the user who runs the cluster, so operators work in it as root. That user controls
// every name and program there. So root becomes the user before it touches any of it. See journal/operators.md.

// identity is whom a process runs as.
type identity struct {
	uid, gid int
	groups   []int
	home     string
}

// assume keeps root as the saved user, which a program that this process runs does not inherit.
func (i identity) assume() error {
	if err := errors.Join(linux.Setresuid(-1, 0, -1), syscall.Setgroups(i.groups), linux.Setresgid(i.gid, i.gid, i.gid)); err != nil {
		return err
	}
	return linux.Setresuid(i.uid, i.uid, 0)
}

// acting is set while root acts for the user of the cluster in dir.
var acting struct {
	dir        string
	root, user identity
	raised     atomic.Bool // AsOperator is under way
	stayed     atomic.Bool // ActForUser found no other user, so the tool is still root
}

// nobody is the group of a user who has no account, in place of root's.
const nobody = 65534

// otherOwner gives the user other than root who owns a folder or the main parts of it, if this process is root.
func otherOwner(dir string) (owner *identity, err error) {
	if os.Geteuid() != 0 {
		return nil, nil
	}
	for _, part := range []string{".", FileName, "run", "bin", "bin/node"} {
		var stat unix.Stat_t
		if unix.Lstat(dir+"/"+part, &stat) != nil || stat.Uid == 0 {
			continue
		} else if owner == nil {
			owner = &identity{uid: int(stat.Uid), gid: int(stat.Gid)}
		} else if owner.uid != int(stat.Uid) {
			return nil, fmt.Errorf("%s has files of users %d and %d; give all of it to the one who runs the cluster, with chown -R", dir, owner.uid, stat.Uid)
		}
	}
	return owner, nil
}

// UsersClusterAround gives the cluster folder of another user in which a file lies, if this process is root, or else "".
// A folder counts only if it is itself that user's, and not for a file that anyone may leave in it.
func UsersClusterAround(name string) (found string) {
	name, err := Absolute(name)
	if err != nil || os.Geteuid() != 0 {
		return ""
	}
	resolved, _ := filepath.EvalSymlinks(name) // "" if it is yet to be made
	for _, dir := range []string{resolved, name} {
		for ; filepath.IsAbs(dir) && dir != "/"; dir = filepath.Dir(dir) {
			var folder unix.Stat_t
			if unix.Stat(dir, &folder) == nil && folder.Uid != 0 && hasAll(dir, FileName, "bin/node") {
				found = dir
			}
		}
	}
	return found
}

func hasAll(dir string, names ...string) bool {
	return !slices.ContainsFunc(names, func(name string) bool { return unix.Lstat(filepath.Join(dir, name), new(unix.Stat_t)) != nil })
}

// lookUpGroups gives the identity the groups that its user has after a login.
func (i *identity) lookUpGroups() error {
	account, err := accounts.LookupId(strconv.Itoa(i.uid))
	if _, unknown := errors.AsType[accounts.UnknownUserIdError](err); unknown || errors.Is(err, fs.ErrNotExist) {
		if i.gid == 0 {
			i.gid = nobody
		}
		return nil
	} else if err != nil {
		return err
	}
	groups, err := account.GroupIds()
	for _, text := range groups {
		group, bad := strconv.Atoi(text)
		i.groups, err = append(i.groups, group), errors.Join(err, bad)
	}
	gid, bad := strconv.Atoi(account.Gid)
	i.gid, i.home = gid, account.HomeDir
	return errors.Join(err, bad)
}

// ActForUser makes a tool that root has started the owner of a cluster's folder, if that is another user.
// From then on it reaches root's own files only through AsOperator.
func ActForUser(dir string) error {
	dir, err := Absolute(dir)
	if err != nil {
		return err
	}
	owner, err := otherOwner(dir)
	if owner == nil {
		acting.stayed.Store(os.Geteuid() == 0)
		return err
	}
	groups, err := syscall.Getgroups()
	root := identity{gid: os.Getgid(), groups: groups}
	if err = errors.Join(err, owner.lookUpGroups()); err == nil {
		err = owner.assume()
	}
	if err != nil {
		return fmt.Errorf("cannot become user %d, who owns %s: %w", owner.uid, dir, err)
	}
	acting.dir, acting.root, acting.user = dir, root, *owner
	if err := unix.Access(filepath.Join(dir, FileName), unix.R_OK); errors.Is(err, fs.ErrPermission) {
		return fmt.Errorf("root works in %s as its owner, user %d, who cannot read %s there; "+
			"give all of the folder to the user who runs the cluster, with chown -R, and let that user reach it", dir, owner.uid, FileName)
	}
	return nil
}

// OpenOwn opens a cluster's folder or its cluster file. It refuses one that another user has put there since ActForUser let the tool stay root.
func OpenOwn(name string) (*os.File, error) {
	f, err := os.Open(name)
	if err != nil || !acting.stayed.Load() {
		return f, err
	}
	var stat unix.Stat_t
	if err = unix.Fstat(int(f.Fd()), &stat); err == nil && stat.Uid != 0 {
		err = fmt.Errorf("%s belongs to user %d, and did not when this command began; run it again", name, stat.Uid)
	}
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// ActsForUser reports whether ActForUser has changed this process's user.
func ActsForUser() bool { return acting.dir != "" }

// ExplainUser adds to a denied permission whom the tool has become.
func ExplainUser(err error) error {
	if !ActsForUser() || !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return fmt.Errorf("%w\nroot works as user %d, who owns %s; to stay root, name no file in that folder, but a copy", err, acting.user.uid, acting.dir)
}

// AsOperator runs work on a file or folder that the operator has named, as whoever started the process. The whole
// process changes its user, so nothing may touch the cluster's folder meanwhile. For a path in that folder, it stays the owner.
func AsOperator[T any](path string, work func() (T, error)) (result T, err error) {
	if !ActsForUser() || acting.raised.Swap(true) {
		return work()
	}
	defer acting.raised.Store(false)
	err = acting.root.assume()
	isOwn := err == nil && !IsWithin(path, acting.dir)
	if isOwn {
		result, err = work()
	}
	giveUpRoot()
	if isOwn || err != nil {
		return result, err
	}
	return work()
}

func giveUpRoot() {
	if err := acting.user.assume(); err != nil {
		panic(fmt.Errorf("cannot give up root: %w", err)) // no caller may go on as root
	}
}

// AsUser runs work on the cluster's folder in the middle of AsOperator, whose own work must rest meanwhile.
func AsUser[T any](work func() (T, error)) (T, error) {
	if !ActsForUser() || os.Geteuid() != 0 {
		return work()
	}
	giveUpRoot()
	acting.raised.Store(false)
	result, err := work()
	acting.raised.Store(true)
	return result, errors.Join(err, acting.root.assume())
}

// ReadOperatorsFile reads a file through AsOperator.
func ReadOperatorsFile(name string) ([]byte, error) {
	return AsOperator(name, func() ([]byte, error) { return os.ReadFile(name) })
}

// BecomeUser makes this process the cluster's user for good, if root has started it for another.
func BecomeUser(dir string) error {
	err := ActForUser(dir)
	acting.stayed.Store(false) // a host outlives a change of its folder's owner
	if err != nil || !ActsForUser() {
		return err
	}
	err = takeEnvironment()
	acting.dir = ""
	// A change of user hides the process's entries in /proc, which the user's tools read.
	uid := acting.user.uid
	return errors.Join(err, linux.Setresuid(uid, uid, uid), linux.Prctl(linux.PR_SET_DUMPABLE, 1, 0, 0, 0))
}

// RefuseRoot is for a program that may not change its user. It is an error if that is root, and the folder is another's.
func RefuseRoot(dir string) error {
	owner, err := otherOwner(dir)
	if owner != nil {
		return fmt.Errorf("%s belongs to user %d; run this program as that user, and not as root", dir, owner.uid)
	}
	return err
}

// User is the id of the user who runs the cluster, which every process in its folder has.
func (c *Cluster) User() int { return os.Getuid() }
