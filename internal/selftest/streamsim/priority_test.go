package streamsim_test

import _ "instep/internal/selftest/lowpriority"
