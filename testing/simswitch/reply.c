#include "reply.h"

#define QUOTED_BYTES 64

size_t reply_begin(struct buffer *out, enum message_type type, uint32_t xid)
{
    size_t start = out->size;
    put_number(out, 4, OPENFLOW_VERSION << 24 | (uint32_t) type << 16 | HEADER_BYTES);
    put_number(out, 4, xid);
    return start;
}

void reply_end(struct buffer *out, size_t start)
{
    set_number(out->data + start + 2, 2, out->size - start);
}

void reply_error(struct buffer *out, enum error error, uint32_t xid, const uint8_t *request)
{
    size_t start = reply_begin(out, ERROR, xid);
    put_number(out, 4, (uint32_t) error);
    if (request) {
        size_t length = get16(request + 2);
        put_bytes(out, request, length < QUOTED_BYTES ? length : QUOTED_BYTES);
    }
    reply_end(out, start);
}
