package lower

import _ "instep/internal/selftest/lowpriority"
