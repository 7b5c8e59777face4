"""When this program imported Oarlock, and which modules it had by then."""

import sys
import time

TIME_S = time.time()
EARLIER_MODULES = frozenset(sys.modules)
