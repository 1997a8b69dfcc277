#include "bundle.h"

#include "pool.h"
#include "reply.h"

#define BUNDLE_BYTES 16

enum { OPEN_REQUEST = 0, CLOSE_REQUEST = 2, COMMIT_REQUEST = 4, DISCARD_REQUEST = 6 };

/* Control and add messages keep the bundle's id and flags in the same places. */
static uint32_t id_of(const uint8_t *message)
{
    return get32(message + 8);
}

static unsigned flags_of(const uint8_t *message)
{
    return get16(message + 14);
}

static struct bundle *find(struct bundles *bundles, uint32_t id)
{
    for (size_t i = 0; i < bundles->slots_touched; i++) {
        if (bundles->slots[i].state != UNUSED && bundles->slots[i].id == id) {
            return &bundles->slots[i];
        }
    }
    return NULL;
}

/* Returns null if there is no room. */
static struct bundle *create(struct bundles *bundles, const uint8_t *message, int64_t now_ms)
{
    for (size_t i = 0; i < MAX_BUNDLES; i++) {
        struct bundle *bundle = &bundles->slots[i];
        if (bundle->state == UNUSED) {
            bundle->state = OPEN;
            bundle->id = id_of(message);
            bundle->opening_xid = get32(message + 4);
            bundle->flags = flags_of(message);
            bundle->used_ms = now_ms;
            bundles->slots_touched += i == bundles->slots_touched;
            return bundle;
        }
    }
    return NULL;
}

static enum error discard(struct bundle *bundle, enum error result)
{
    transaction_clear(&bundle->transaction);
    bundle->state = UNUSED;
    return result;
}

/* Checks a message that adds to or closes a bundle. A wrong one costs the whole bundle. */
static enum error use(struct bundle *bundle, const uint8_t *message, int64_t now_ms)
{
    if (bundle->state == CLOSED) {
        return discard(bundle, BUNDLE_CLOSED);
    }
    if (bundle->flags != flags_of(message)) {
        return discard(bundle, BUNDLE_BAD_FLAGS);
    }
    bundle->used_ms = now_ms;
    return OK;
}

static enum error commit(struct bundle *bundle, const uint8_t *message, struct buffer *out)
{
    if (bundle->flags != flags_of(message)) {
        return discard(bundle, BUNDLE_BAD_FLAGS);
    }
    uint32_t failed_xid;
    enum error error = transaction_commit(&bundle->transaction, out, &failed_xid);
    if (error != OK) {
        reply_error(out, error, failed_xid, NULL);
    }
    return discard(bundle, error == OK ? OK : BUNDLE_MESSAGE_FAILED);
}

static enum error control(struct bundles *bundles, const uint8_t *message, int64_t now_ms,
                          struct buffer *out)
{
    struct bundle *bundle = find(bundles, id_of(message));
    switch (get16(message + 12)) {
    case OPEN_REQUEST:
        if (bundle) {
            return discard(bundle, BUNDLE_BAD_ID);
        }
        return create(bundles, message, now_ms) ? OK : BUNDLE_TOO_MANY;
    case CLOSE_REQUEST:
        TRY(bundle ? use(bundle, message, now_ms) : BUNDLE_BAD_ID);
        bundle->state = CLOSED;
        return OK;
    case COMMIT_REQUEST:
        return bundle ? commit(bundle, message, out) : BUNDLE_BAD_ID;
    case DISCARD_REQUEST:
        return bundle ? discard(bundle, OK) : BUNDLE_BAD_ID;
    default:
        return BUNDLE_BAD_TYPE;
    }
}

enum error bundle_control(struct bundles *bundles, const uint8_t *message, int64_t now_ms,
                          struct buffer *out)
{
    if (get16(message + 2) < BUNDLE_BYTES) {
        return REQUEST_BAD_LENGTH;
    }
    TRY(control(bundles, message, now_ms, out));
    size_t start = reply_begin(out, BUNDLE_CONTROL, get32(message + 4));
    put_number(out, 4, id_of(message));
    put_number(out, 2, get16(message + 12) + 1);
    put_number(out, 2, 0);
    reply_end(out, start);
    return OK;
}

static enum error check_inner(const uint8_t *message)
{
    size_t length = get16(message + 2);
    const uint8_t *inner = message + BUNDLE_BYTES;
    if (length < BUNDLE_BYTES + HEADER_BYTES) {
        return REQUEST_BAD_LENGTH;
    }
    if (get16(inner + 2) < HEADER_BYTES || get16(inner + 2) > length - BUNDLE_BYTES) {
        return BUNDLE_MESSAGE_BAD_LENGTH;
    }
    if (get32(inner + 4) != get32(message + 4)) {
        return BUNDLE_MESSAGE_BAD_XID;
    }
    return inner[0] == OPENFLOW_VERSION && inner[1] == FLOW_MOD ? OK : BUNDLE_MESSAGE_UNSUPPORTED;
}

enum error bundle_add(struct bundles *bundles, const uint8_t *message, int64_t now_ms)
{
    TRY(check_inner(message));
    struct bundle *bundle = find(bundles, id_of(message));
    if (bundle) {
        TRY(transaction_add(&bundle->transaction, message + BUNDLE_BYTES));
        return use(bundle, message, now_ms);
    }
    bundle = create(bundles, message, now_ms);
    if (!bundle) {
        return BUNDLE_TOO_MANY;
    }
    enum error error = transaction_add(&bundle->transaction, message + BUNDLE_BYTES);
    return error == OK ? OK : discard(bundle, error);
}

void bundles_expect(const uint8_t *messages, size_t bytes)
{
    while (pool_bytes && bytes >= HEADER_BYTES) {
        size_t length = get16(messages + 2);
        if (length < HEADER_BYTES || length > bytes) {
            break;
        }
        if (messages[1] == BUNDLE_ADD && length > BUNDLE_BYTES) {
            transaction_expect(messages + BUNDLE_BYTES, length - BUNDLE_BYTES);
        }
        messages += length;
        bytes -= length;
    }
    pool_fetch();
}

int64_t bundles_expire(struct bundles *bundles, int64_t limit_ms, struct buffer *out)
{
    int64_t stalest_ms = NEVER;
    for (size_t i = 0; i < bundles->slots_touched; i++) {
        struct bundle *bundle = &bundles->slots[i];
        if (bundle->state != UNUSED && bundle->used_ms <= limit_ms) {
            reply_error(out, discard(bundle, BUNDLE_TIMEOUT), bundle->opening_xid, NULL);
        } else if (bundle->state != UNUSED && bundle->used_ms < stalest_ms) {
            stalest_ms = bundle->used_ms;
        }
    }
    return stalest_ms;
}

void bundles_free(struct bundles *bundles)
{
    for (size_t i = 0; i < bundles->slots_touched; i++) {
        transaction_free(&bundles->slots[i].transaction);
    }
}
