package advisor_test

import _ "instep/internal/selftest/lowpriority"
