#pragma once
#include "outbox.h"
#include <sys/uio.h>

extern PyTypeObject TlsType;

/* For byte_stream.c. A damaged record gives EBADMSG, and a hangup inside a record ENODATA. */
ssize_t read_tls(int fd, Tls *tls, const struct iovec *parts, int part_count);
ssize_t write_tls(int fd, Tls *tls, Outbox *outbox, const struct iovec *parts, int part_count);
ssize_t peek_tls(int fd, Tls *tls, char *to, size_t size);
