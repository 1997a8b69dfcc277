/* One controller's connection: its socket, its unread and unsent bytes, and its bundles. */
#ifndef CONNECTION_H
#define CONNECTION_H

#include "bundle.h"
#include "dump.h"

struct connection {
    int socket; /* Non-blocking. */
    uint64_t datapath_id;
    bool greeted;
    bool broken; /* The owner closes it. */
    int64_t heard_ms;
    struct buffer in;
    struct buffer out;
    struct dump dump;
    struct bundles bundles;
};

/* Takes over the socket, and queues a hello. */
struct connection *connection_open(int socket, uint64_t datapath_id, int64_t now_ms);
void connection_close(struct connection *);

/* False while so many answers are unsent that no more requests are taken. */
bool connection_wants_input(const struct connection *);
bool connection_has_output(const struct connection *);

/* Reads once. */
void connection_receive(struct connection *, int64_t now_ms);

/* Handles the whole messages that have been read, and writes as much as the socket takes. */
void connection_answer(struct connection *, int64_t now_ms);

#endif
