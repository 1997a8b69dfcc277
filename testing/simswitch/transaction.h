/* A list of flow-mods, each checked when it is added, and then applied whole or not at all. */
#ifndef TRANSACTION_H
#define TRANSACTION_H

#include <signal.h>

#include "buffer.h"
#include "openflow.h"

/* All zeros is an empty transaction. */
struct transaction {
    struct buffer steps;
    struct buffer texts;
};

/* A fault for tests: while set, every flow-mod outside the version table is refused. */
extern volatile sig_atomic_t refusing_rules;

/* Adds a whole flow-mod message. One that is refused leaves the transaction as it was. */
enum error transaction_add(struct transaction *, const uint8_t *message);

/* Tells the pool of a flow-mod of so many bytes, which may be of any form. */
void transaction_expect(const uint8_t *message, size_t length);

/* Applies and logs the flow-mods, or else changes nothing and gives the xid of the one that
 * failed. Either way, transaction_clear() must come next. The writer is the output of the
 * connection that asked. */
enum error transaction_commit(struct transaction *, const struct buffer *writer,
                              uint32_t *failed_xid);

/* Empties the transaction for its next use. */
void transaction_clear(struct transaction *);
void transaction_free(struct transaction *);

#endif
