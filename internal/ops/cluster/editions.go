package cluster

import (
	"errors"
	"fmt"
	"math"

	"instep/internal/compile/build"
)

// Each edition of the library begins at a level of its own, and counts a design's added commands anew from there.
// So it must begin above all that the earlier editions have counted.

// edition names the constant that says how many levels one lies above the last, and the operator that gives its first level.
type edition struct{ constant, level string }

var (
	sessionEdition = edition{"SessionEdition", "SessionLevel"}
	fixEdition     = edition{"FixEdition", "FixLevel"}
)

// never is the first level of an edition that a version lacks.
const never = math.MaxInt64

// levelOf gives the first level of an edition.
func (v *version) levelOf(e edition) (int64, error) {
	if !v.IsOnLibrary() || v.Project.Constants[e.constant] == "" {
		return never, nil
	}
	level, err := build.Evaluate(v.buildOptions(), e.level)
	if err != nil {
		return 0, err
	}
	return level.Int(), nil
}

// keepFixLevel refuses two versions if a level that both know has the library's fixes in only one.
// A replica would apply an entry otherwise than its peers did, even after a full stop.
func keepFixLevel(source, target *version) error {
	if !source.IsOnLibrary() || !target.IsOnLibrary() {
		return nil
	}
	before, sourceErr := source.levelOf(fixEdition)
	after, targetErr := target.levelOf(fixEdition)
	first := min(before, after)
	if err := errors.Join(sourceErr, targetErr); err != nil || before == after || first > min(source.Schema.Level, target.Schema.Level) {
		return err
	}
	earlier, sourceErr := source.levelOf(sessionEdition)
	sessions, targetErr := target.levelOf(sessionEdition)
	if err := errors.Join(sourceErr, targetErr); err != nil || earlier != sessions {
		return err // they count all levels otherwise, which commandConflict judges
	}
	hint := "go back only to a design with fewer NewCommands, or to one of the same library"
	if after != never {
		hint = fmt.Sprintf("set %s = \"%d\" under [constants] in instep.toml, and keep it so in later versions",
			fixEdition.constant, min(before, source.Schema.Level+1)-sessions)
	}
	return fmt.Errorf("nothing was changed: at level %d, only one of the two versions has the library's fixes, so their replicas would differ\n    hint: %s", first, hint)
}
