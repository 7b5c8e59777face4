#pragma once
#include "native.h"

typedef struct Outbox Outbox;

/* The sends that follow belong to the collective with that tag. */
void begin_lending(Outbox *outbox, uint64_t tag);
/* The peer is in the collective with that tag, so it has read all that earlier ones sent it. */
void take_back(Outbox *outbox, uint64_t tag);
/* As `send` on a socket that does not block. `outbox` may be NULL. The bytes may change once it returns. */
ssize_t send_through(Outbox *outbox, int fd, const char *bytes, size_t size);
