/* Frames the messages that the switch sends. */
#ifndef REPLY_H
#define REPLY_H

#include "buffer.h"
#include "openflow.h"

/* Starts a message, and returns where it starts for reply_end(), which fills in its length. */
size_t reply_begin(struct buffer *, enum message_type, uint32_t xid);
void reply_end(struct buffer *, size_t start);

/* Quotes the start of the request, if it is still at hand; otherwise `request` is null. */
void reply_error(struct buffer *, enum error, uint32_t xid, const uint8_t *request);

#endif
