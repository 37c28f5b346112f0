package split

import _ "instep/internal/selftest/lowpriority"
