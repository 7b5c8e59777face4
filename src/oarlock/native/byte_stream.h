#pragma once
#include "native.h"
#include <signal.h>
#include <sys/uio.h>

/* Every read and write of a link, with `tls` NULL for a plain one. Neither needs the GIL or blocks, and they
   return what `readv` and `writev` do. A broken pipe or socket gives only EPIPE, and never SIGPIPE.
   Bytes that a write did not take must come first in the next. */
ssize_t read_link(int fd, Tls *tls, const struct iovec *parts, int part_count);
ssize_t write_link(int fd, Tls *tls, const struct iovec *parts, int part_count);

/* These go around a write that has no flag against SIGPIPE, which user code may have made fatal again. The
   signal is held back, and taken if the write `fell_short`. `errno` stays. */
sigset_t hold_sigpipe(void);
void drop_sigpipe(sigset_t mask, bool fell_short);
