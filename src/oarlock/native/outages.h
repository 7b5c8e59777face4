#pragma once
#include "native.h"

/* Neither needs the GIL. This returns in how many ms it must be called again, which is at most `usual_ms`. */
int tend_links(int usual_ms);
/* For a thread that will call that no more. */
void leave_links(void);
