/* Answers multipart requests: the rules, and empty lists of ports and table features. */
#ifndef DUMP_H
#define DUMP_H

#include "buffer.h"
#include "openflow.h"

/* The whole answer is made at once, so it shows the table at one moment. */
enum error dump_answer(const uint8_t *request, struct buffer *out);

#endif
