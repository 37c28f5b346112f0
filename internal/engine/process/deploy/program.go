package deploy

import (
	"context"
	"errors"
	"os/exec"
	"syscall"
)

// Program is exec.CommandContext for a program in a cluster's folder, which that folder's user can replace.
// It gets no terminal, and does not start while the tool acts as the operator.
func Program(ctx context.Context, binary string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, binary, args...)
	cmd.Env = Environment()
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if acting.raised.Load() && syscall.Geteuid() == 0 {
		cmd.Err = errors.New("root does not run a program of another user's cluster")
	}
	return cmd
}
