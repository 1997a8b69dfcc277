/* The listening socket and the switch's one loop. */
#ifndef SERVER_H
#define SERVER_H

#include <stdint.h>

/* Returns a socket that listens on IP:PORT, or stops the process. */
int server_listen(const char *address);

_Noreturn void server_run(int listener, uint64_t datapath_id, int64_t bundle_idle_ms);

#endif
