#pragma once
#include "native.h"
#include <sys/uio.h>

/* Every read and write of a link, with `tls` NULL for a plain one. Neither needs the GIL or blocks, and they
   return what `readv` and `writev` do. A broken pipe or socket gives only EPIPE, and never SIGPIPE.
   Bytes that a write did not take must come first in the next. */
ssize_t read_link(int fd, Tls *tls, const struct iovec *parts, int part_count);
ssize_t write_link(int fd, Tls *tls, const struct iovec *parts, int part_count);
