"""Values that workers save on hosts, and that any session can restore."""
