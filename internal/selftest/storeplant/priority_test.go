package storeplant

import _ "instep/internal/selftest/lowpriority"
