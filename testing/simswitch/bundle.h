/* One connection's bundles, with the two pitfalls of Open vSwitch kept in: a refused message is
 * dropped from its bundle while the rest can still be committed, and adding to a bundle that does
 * not exist, perhaps because it expired, silently opens it. */
#ifndef BUNDLE_H
#define BUNDLE_H

#include "transaction.h"

#define MAX_BUNDLES 16
#define NEVER INT64_MAX

struct bundle {
    enum { UNUSED, OPEN, CLOSED } state;
    uint32_t id;
    uint32_t opening_xid;
    unsigned flags;
    int64_t used_ms;
    struct transaction transaction;
};

/* All zeros is no bundles. */
struct bundles {
    size_t slots_touched;
    struct bundle slots[MAX_BUNDLES];
};

enum error bundle_control(struct bundles *, const uint8_t *message, int64_t now_ms,
                          struct buffer *out);
enum error bundle_add(struct bundles *, const uint8_t *message, int64_t now_ms);

/* Has the pool fetch what the adds among some unchecked messages will need. */
void bundles_expect(const uint8_t *messages, size_t bytes);

/* Discards the bundles last used at or before the limit, each with an error. Returns when the
 * stalest of the others was last used, or NEVER. */
int64_t bundles_expire(struct bundles *, int64_t limit_ms, struct buffer *out);
void bundles_free(struct bundles *);

#endif
