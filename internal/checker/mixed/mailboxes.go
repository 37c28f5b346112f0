package mixed

import (
	"fmt"
	"maps"
	"slices"

	"instep/internal/model/plain"
)

// changedMailboxes names those whose messages are routed, dropped or forgotten differently. No model of both versions shows that.
func changedMailboxes(versions pair[Version]) (reasons []string, err error) {
	old, next := versions[0].Project.Plain(), versions[1].Project.Plain()
	for name, now := range next.Mailboxes {
		before, isOld := old.Mailboxes[name]
		if isOld && (before.Kind != now.Kind || before.To != now.To || !maps.Equal(before.Forget, now.Forget)) {
			reasons = append(reasons, fmt.Sprintf("the kind, to or forget of [mailbox.%s] changes, and no model compares those", name))
		}
	}
	if reasons != nil || !old.Durable {
		return reasons, nil
	}
	var readers pair[[]plain.Reader]
	for side, v := range versions {
		loaded, err := v.openDeployed()
		if err != nil {
			return nil, err
		}
		readers[side] = plain.Readers(loaded, v.Project.Plain())
	}
	for _, r := range readers[1] {
		if !slices.Contains(readers[0], r) {
			reasons = append(reasons, fmt.Sprintf("%s begins to read %s, but has none of the messages that were sent there before, as a model would", r.Node, r.Box))
		}
	}
	return reasons, nil
}
